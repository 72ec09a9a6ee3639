# A node that could not write withheld the evidence of a fork

**Found by** a model tester of forks, by reading.

**Symptom.** With a failing evidence directory, a node that was shown two conflicting commits answered only with an error.

**Cause.** A failed sync replaced the whole answer, so that no caller would take its evidence for kept.

**Fix.** The answer keeps its forks, and counts them as unexamined, which makes `evidence submit` print them and fail. Without a fork it is still an error.

**Cost.** None.

**Test.** `TestFailedSyncFailsTheSubmissionAndItsRepeatIsDurable`.
