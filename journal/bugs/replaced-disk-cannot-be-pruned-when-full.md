# Pruning a replaced disk that was full freed nothing

**Found by.** A model tester of the fixes of archives and disks. 0.5.0 never prunes a full disk.

**How it showed.** The node pruned 200 to 300 heights, its log grew from 69 to 75 MiB, and it stayed halted.

**Cause.** Compaction spent the reserve on copies. The old file stayed until the copies were sealed, which needed new blocks to fill the active file, and a further prune step.

**Fix.** After each compacted file, the store seals the active one and repeats the removal, with the same records and syncs as an ordinary rotation and prune step.

**Cost.** One short log file and two more syncs for each compacted file. Only a backfilled log has those.

**A second cause.** The case then held in one run, and failed in another, where the log grew from 70 to 76 MiB. The copies of one file could exceed the reserve, by default 96 MiB against 64. The failed write ended the log, and with it all pruning.
The reserve now also has the space to compact one file, up to an eighth of the disk. A file whose copies do not fit waits for a later prune step, and the others are removed meanwhile. That costs 97 MiB of disk. A restart forgets the waiting files, which then stay until their last height is pruned.
One run on real processes, with a disk of 96 MiB and files of 8 MiB, recovered both with and without this change, so only the test shows the second cause.

**Test.** `TestCompactedSegmentIsRemovedWithoutFurtherHeights` and `TestDiskWithoutSpaceForCopiesIsPruned`; `TestCrashAtEveryWriteOfACompactionKeepsRetainedHeights` covers the new writes.
