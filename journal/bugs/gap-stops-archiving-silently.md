# A gap in the log stopped archiving without a failure

**Found by** a model tester of the runbooks, by reading.

**Symptom.** `ZuvaroArchiveFailing` could not fire while the archiver waited for heights that no peer had.

**Cause.** The wait for backfill had no limit.

**Fix.** The wait is a failure once the missing heights have not changed for a minute.

**Cost.** None.

**Tests.** `TestGapThatBackfillDoesNotCloseIsAFailure`.
