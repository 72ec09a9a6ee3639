# Pruning a replaced disk that was full freed nothing

**Found by.** A model tester of the fixes of archives and disks. 0.5.0 never prunes a full disk.

**How it showed.** The node pruned 200 to 300 heights, its log grew from 69 to 75 MiB, and it stayed halted.

**Cause.** Compaction spent the reserve on copies. The old file stayed until the copies were sealed, which needed new blocks to fill the active file, and a further prune step.

**Fix.** After each compacted file, the store seals the active one and repeats the removal, with the same records and syncs as an ordinary rotation and prune step.

**Cost.** One short log file and two more syncs for each compacted file. Only a backfilled log has those.

**Still open.** The case held in one run, and failed in a second on an overloaded machine, where the log grew from 70 to 76 MiB. The likely cause is that the copies of one file exceed the reserve, which by default allows 64 MiB against up to 96. `TestDiskWithoutSpaceForCopiesIsPruned` shows that, and is expected to fail.
Not tried: a reserve of one whole log file, or no compaction without space for it. It was not run at the default sizes.

**Test.** `TestCompactedSegmentIsRemovedWithoutFurtherHeights`; `TestCrashAtEveryWriteOfACompactionKeepsRetainedHeights` covers the new writes.
