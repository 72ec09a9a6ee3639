# After a power loss of all nodes, payments waited for the archive

- **Found by** a model tester of storage, on real processes.
- **Symptom.** With a short retention, a new row stayed `unknown` while 298 blocks committed and every check passed.
- **Cause.** Pruning durably deleted blocks while the tree of block hashes, the reference index and the statements that were derived from them were only in memory.
- **Fix.** Pruning first syncs all three, and waits until the tree has the pruned heights. It does not wait for an index that has failed, which may need the space. `/readyz/history` fails while the tree is over 128 heights behind. `/servingz` does not, because that would remove every node from a load balancer at once.
- **Cost.** For each pruned segment, a sync of the tree and a save of the index's manifest, off the consensus loop.
- **Test.** `TestPruningWaitsUntilTheDerivedDataIsSynced`, `TestSyncedTreeSurvivesAPowerLoss`, `TestSavedProgressSurvivesAPowerLossWithoutTheBlocks`, `TestFlushedHeightsSurviveAPowerLoss`.
