# State sync never ended if a download outlasted its snapshot

**Found by** a model tester of the operator's tools, on real processes.

**Symptom.** With blocks of 100 ms, a snapshot of 21 MB and a link of 4 Mbit/s, each download failed after 35 to 40 s and started again.

**Cause.** The source opened the file by name for each chunk, and removed it once it had two newer ones.

**Fix.** The source keeps a snapshot open until two minutes after its last request.

**Cost.** Up to four removed snapshots can still take disk space. Beyond four, a snapshot is served by name, so a faulty peer that keeps four open brings the old behavior back at that source.

**Tests.** `TestDownloadOutlastsTheRemovalOfItsSnapshot`, `TestRetainedSnapshotsAreBoundedInNumberAndTime`.
