# A snapshot above 4 GiB was never synced

- **Found by** a model tester of limits, by reading. That is about 215 million accounts and window references.
- **Symptom.** A wiped node replayed every block instead, and logged nothing.
- **Cause.** A fixed limit bounded the memory that a false offer can fill.
- **Fix.** The limit rises to the size that the offers of over a third of the power reach, because one of those is honest.
- **Test.** `TestSnapshotAboveTheLimitIsSyncedIfOverAThirdOfThePowerOffersIt`, with a lowered limit. No snapshot of that size was run.
