# Backfill was slower for blocks above a lowered `max_block_bytes`

**Found by** a model tester who followed up leads, on real processes.

**Symptom.** With seven old blocks above twice the new limit plus 12 MiB, a wiped node was ready after 61 s instead of 23 s.

**Cause.** A download was bounded by the current limit until it had failed eight times, which kept a faulty peer from sending the largest object at once.
Each of those failures put an honest peer into backoff, and each block began again.

**Fix.** A source that names a larger size doubles the limit for the next attempt, which starts at once, and a verified block sets the limit to twice its size.
A faulty peer still cannot raise it by more than that for each turn that it gets.

**Test.** `TestBackfillIsNotSlowedByALoweredBlockLimit`: 20 blocks of three times the limit arrive within one simulated second.
