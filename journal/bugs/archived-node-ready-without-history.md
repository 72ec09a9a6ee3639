# A wiped node with an archive reported a history that it could not read

**Found by** a model tester of the operator's tools, on real processes.

**Symptom.** Four validators with archives and no pruning lost their disks in turn. Every check passed 2 s after each wipe. Then every node lacked
about 3,500 heights for good, and new payments ended as `unknown`. The blocks were still in the archives.

**Cause.** [The readiness check](rolling-wipe-loses-history.md) counted every archived height as held, but a node reads only pruned heights from its archive.
Backfill asked only peers.

**Fix.** Only pruned heights count as held by the archive. When no peer is available or one fails to supply a height, backfill also copies from the node's own
archive, downwards and against the node's own context. That runs beside the downloads, so a silent archive delays none.

**Cost.** A wiped node with an archive is not ready until its backfill, or its pruning, has covered every height.

**Limit.** Backfill passes no height that neither a peer nor the archive has. `archive restore` imports those below it.

**Tests.** `TestNodeIsReadyOnlyOnceItHasCopiedALostHeightFromItsArchive`, `TestBackfillReadsTheOwnArchiveIfNoPeerSuppliesAHeight`,
`TestBackfillStoresNoArchivedBlockOfAnotherBranch`, `TestOwnSilentArchiveDoesNotDelayBackfillFromPeers`.
