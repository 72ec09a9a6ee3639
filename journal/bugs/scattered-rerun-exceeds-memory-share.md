# A rerun of 20,000 scattered rows took 1.9 GB on a validator

**Found by** a model tester of the limits.

**Symptom.** With blocks of 900,000 rows, four validators grew from about 90 MB to 736 to 1,916 MB.

**Cause.** The reads of block parts were bounded by a count of 32, whatever the size of the blocks. Also, the reference of each returned row pointed into the bytes of its slice, so a few rows kept whole blocks in memory until the call ended.

**Fix.** The reads share 128 MiB, and each is charged twice the size of its block and at least 4 MiB. The size of an archived block is estimated from the last reads. A returned row is a copy. The same run reached 263 to 305 MB.

**Not taken.** Reading only the slices with the rows: the position of a batch depends on all slices before it.

**Cost.** The rerun took 13 s instead of 12, in one run each on a shared machine. Blocks of up to 2 MiB are still read 32 at a time, and those above 32 MiB one at a time. Each read first reads the block's record for its size. The budget is the node's, not a caller's.

**Test.** `TestLargeBlocksAreReadOneAtATimeAndSmallOnesAtOnce` and `TestRowSharesNoMemoryWithItsBlock`.
