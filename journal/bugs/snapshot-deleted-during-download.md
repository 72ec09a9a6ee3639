# State sync never ended if a download outlasted its snapshot

**Found by** a model tester of the operator's tools, on real processes.

**Symptom.** With blocks of 100 ms, a snapshot of 21 MB and a link of 4 Mbit/s, each download failed after 35 to 40 s and started again.

**Cause.** The source opened the file by name for each chunk, and removed it once it had two newer ones.

**Fix.** The source keeps a snapshot open until two minutes after its last request.

**Second fix.** Beyond four open snapshots, one is served by name, so one faulty peer that kept four open brought the old behavior back. Each peer now keeps only the one that it requested last.

**Third fix.** Four peers that each kept another snapshot open still did that, also honest ones, whose leases outlast their downloads. Further snapshots now stay open while they
together take at most a quarter of the available disk space. Every request checks that, so they close when the disk fills. On real processes, after four nodes had synchronized
from one source, a fifth at 3 Mbit/s installed no snapshot in 60 s (two runs); with the fix it took 21 and 23 s.

**Cost.** Four removed snapshots can take disk space, and further ones up to a fifth of what would be free without them.

**Fourth fix.** On a disk without that space, four such peers still made a slow download fail. No rule for evicting helps, because an honest slow download looks like a faulty one.
The wrong assumption was that the source must offer its latest snapshot. When it cannot keep that one open, it now offers the newest that is open already, and holds a lease of its own on it.
Peers then only decide which snapshot is offered. So that they cannot keep the offer old, the oldest open snapshot is closed once the newest has been open for an hour.
A download thus has at least an hour, and the offer is at most an hour older than usual. A node takes the most recent of six offers, so one such source does not matter.

**Tests.** `TestDownloadOutlastsTheRemovalOfItsSnapshot`, `TestRetainedSnapshotsAreBoundedInNumberAndTime`, `TestSnapshotStaysOpenUntilItsLastClientRequestsAnother`,
`TestFurtherSnapshotsStayOpenWhileTheDiskHasSpace`, `TestPeersCannotEndTheDownloadOfAnOfferedSnapshot`, `TestPeersCannotKeepTheOfferOldForEver`. The fourth fix was not run on real processes.
