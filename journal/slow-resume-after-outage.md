# Commits resumed more than 5 s after a quorum's return

**Found by** the recorded [fault runs](fault-runs.md): 5.3 to 7.6 s, with 200 validators under load on 40 machines.

**Attempt.** The simulator ran 309 outages of four validators, with transfers and one-way delays of 40 to 100 ms: partitions, power losses, a wipe,
and lost proposals, prevotes or precommits, also from round 8 on. The slowest return took 3.5 s, so no timer or rule of the protocol explains the misses at that size.

**Cause.** Each recorded miss took several rounds, and the timeouts of failed rounds add up. They must grow, or a slow network never commits.
Why those rounds failed is known only in part: the logs point to the replay at a start and to the spreading backlog, and confirming that needs the large cluster.

**Fix.** Validators also [probe the proposers of the next rounds](../docs/protocol.md#time), and skip silent ones at once. The recorded runs were not repeated, so it is not known whether that ends their misses.

**Test.** `TestCommitsResumeWithinFiveSecondsAlthoughTheFirstRoundsFail` makes rounds fail in another way: after a power loss of 19 simulated
validators, the first six proposers hang. Before the fix, commits resumed after 5.3 s.
