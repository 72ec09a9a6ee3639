# A silent archive stopped all payments and reads of a node

**Found by** a model tester of the API.

**Symptom.** While S3 accepted requests and did not answer, six reads of pruned heights made every other call fail with `OVERLOADED`.

**Cause.** The archive was read in a turn of the call's own lane, without its context. The index's worker and the slots for decoding blocks waited for
it in the same way.

**Fix.** Such reads take turns in a lane of their own, and the caller leaves after 10 s. The index reads pruned heights in the background. A statement
searches the log before the archive, and a replay lists archived snapshots only if no local one fits.

**Cost.** At most four API calls read the archive at once. While the index reads the archive, a new commit waits up to 5 ms.

**Tests.** `TestSilentArchiveDelaysNoCallThatDoesNotNeedIt`, `TestSilentArchiveDelaysNoNewCommit`,
`TestSilentSnapshotSourceDelaysNeitherItsCallerNorOtherHeights`.
