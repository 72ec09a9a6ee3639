# The test of a distant own node failed on two busy cores

**Found by** a run of the README's tests on two cores of a busy machine, once.

**Symptom.** `TestDistantOwnNodeAnswersTheCheckAndANearNodeGetsTheBatch` saw no four rows with the expected routes within 20 s.

**Cause**, inferred. The test sets the round trips of fake nodes in its own process. On two cores it runs beside `TestEpochProofsAreFetchedOnceAndKeptBetweenRuns`, which saturates
that process: four rows took 3.2 s instead of 0.1 s. The client then rightly fails over, so in three runs of the package the test took as long as the other, about 7 s.
The failure itself did not recur. Alone, and under load from other processes, the test passed 414 of 414 runs, in about 3 s.

**Fix.** The test no longer runs in parallel. Its workload, assertion and timeout are unchanged.
