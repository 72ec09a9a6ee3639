# An archive outage stopped a pruning node's backfill

- **Found by** a model tester of direct archiving, which caused it.
- **Symptom.** After a state sync the node stayed unready, and payments through it alone were `unknown`, until its archive returned.
- **Cause.** Backfill left the old heights to the archiver even while that failed.
- **Fix.** Direct archiving was undone, because it also seemed to hide evidence.
