# A node pruned against an archive of another branch

**Found by** a model tester of the history.

**Symptom.** After a fork, a follower's data was erased and its archive kept. It followed the real branch, pruned it, and then served the forged one
with no alarm.

**Cause.** Any segment whose certificates verified was accepted.

**Fix.** Every archived height is compared with the node's own: with the log, or after pruning with the hash in `pruned-contexts`. The last segment is
compared before the node adds to an archive or prunes. A difference raises an alarm and goes to the evidence service; the object is kept. `archive
restore` compares too. A context names its parent, so the scrub derives the hashes downwards for heights that an earlier release pruned or that a
restore left out. Until then they are compared with the tree of block hashes
that state sync keeps. That tree alone would not do: it is not synced, and it does not fix a block's results.

**Cost.** 36 bytes for each pruned height, and one segment read at each start. A node that synced from a snapshot prunes nothing until backfill
reaches its archive's last height.

**Tests.** `TestArchiveOfAnotherBranchIsNeitherUsedNorChanged`, `TestNodeWithAGapDoesNotPruneBeforeItCanCompareItsArchive`,
`TestPrunedSegmentThatWasReplacedByAnotherBranchIsNotServed`.
