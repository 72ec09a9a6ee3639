# A restart during a partition lost a conflict for good

**Found by** a model tester of forks.

**Symptom.** A validator that was cut off held one of two conflicting votes, and was restarted. After the heal the offense never committed. A partition that stalled the chain did the same in 2 of 4 runs.

**Cause.** The list of forwards that a resync repeats was in memory. A resync followed only a block with an old time, which the first block after a stall or a state sync need not have, and reached back an hour at most.

**Fix.** Forwards are logged when they are queued, and synced with their votes. The gap is measured from the last block that the node had applied, and every restart is one. A request for the longest age gets all forwards,
which are kept until their height expires; those of lost rounds are kept for an hour, and evicted first. The message format is unchanged.

**Not taken.** Rebuilding the list from the last hour's heights misses a vote for an older height that arrived during the partition.

**Cost.** A file of about 2 MB at most, and one resync after each restart and each stall of 5 block intervals, at most every 10 s.

**A second restart** between the catch-up and its resync at first forgot the gap. The node now logs, every 10 s and without a sync, the block time up to which nothing is missing,
and a start asks from there. Storing the gap instead would have to be durable before the first block of the catch-up.

**Tests.** `TestForwardThatAPartitionDroppedIsRepeatedAfterARestart`, `TestForwardThatAPartitionDroppedIsRepeatedAfterAStall`, `TestRestartBetweenTheCatchUpAndItsResyncForgetsNoGap`.
