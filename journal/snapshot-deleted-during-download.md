# State sync never ended if a download outlasted its snapshot

**Found by** a model tester of the operator's tools, on real processes.

**Symptom.** With blocks of 100 ms, a snapshot of 21 MB and a link of 4 Mbit/s, each download failed after 35 to 40 s and started again.

**Cause.** The source opened the file by name for each chunk, and removed it once it had two newer ones.

**Fix.** The source keeps a snapshot open until two minutes after its last request.

**Second fix.** Beyond four open snapshots, one is served by name, so one faulty peer that kept four open brought the old behavior back. Each peer now keeps only the one that it requested last.

**Cost.** Up to four removed snapshots can still take disk space.

**Open.** Four faulty peers that each keep another snapshot open still do that. Without the total limit, peers could fill the disk. An eviction would end honest slow downloads, which look the same.

**Tests.** `TestDownloadOutlastsTheRemovalOfItsSnapshot`, `TestRetainedSnapshotsAreBoundedInNumberAndTime`, `TestOnePeerCannotExhaustTheRetainedSnapshots`,
`TestSnapshotStaysOpenUntilItsLastClientRequestsAnother`. `TestSeveralPeersCannotExhaustTheRetainedSnapshots` is expected to fail.
