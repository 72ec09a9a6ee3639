# After a state sync, pruning freed nothing for a whole retention period

**Found by** a model tester of storage.

**Symptom.** The log of a replaced node reached 1.56 to 1.70 times the others' size.

**Cause.** Pruning removed only the files below the lowest needed one. After a state sync that is the first file, and backfill appends older heights to later ones.

**Fix.** Pruning removes every file that no height, candidate or slice refers to, and [compacts](../log-compaction.md) the files in which new heights lie between pruned ones. Two runs reached 1.09 and 1.13 times.

**Cost.** The heights that were committed during a backfill are written once more.

**Test.** `TestPruningFreesTheSegmentsOfBackfilledHeights` and `TestCrashAtEveryWriteOfACompactionKeepsRetainedHeights`.
