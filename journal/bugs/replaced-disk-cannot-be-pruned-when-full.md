# Pruning a replaced disk that was full freed nothing

**Found by.** A model tester of the fixes of archives and disks. 0.5.0 never prunes a full disk.

**How it showed.** The node pruned 200 to 300 heights, its log grew from 69 to 75 MiB, and it stayed halted.

**Cause.** Compaction spent the reserve on copies. The old file stayed until the copies were sealed, which needed new blocks to fill the active file, and a further prune step.

**Fix.** After each compacted file, the store seals the active one and repeats the removal, with the same records and syncs as an ordinary rotation and prune step.

**Cost.** One short log file and two more syncs for each compacted file. Only a backfilled log has those. The copies of one file can still exceed the reserve, at up to 96 MiB against 64;
by reading, that needs a file that is more than half new blocks, and nothing else to prune. It was not run at the default sizes.

**Test.** `TestCompactedSegmentIsRemovedWithoutFurtherHeights`; `TestCrashAtEveryWriteOfACompactionKeepsRetainedHeights` covers the new writes.
