# A node's scrub did not read its reference logs

**Found by** a model tester of storage, by reading.

**Symptom.** A damaged page stayed until a lookup or a peer needed it.

**Cause.** The scrub covered the block log, the snapshots and the epoch proofs.

**Fix.** Each pass reads up to 4 GiB of the reference logs, from a random shard of each. The index treats a failure as that of any read. The tables and the statements are still checked only when they are read.

**Cost.** Those reads, at the rate of the scrub.

**Test.** `TestScrubReadsSmallReferenceLogsWholeAndABoundedPartOfLargeOnes`.
