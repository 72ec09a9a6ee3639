# A validator started up to 2 s after its disk had space again

- **Found by** a model tester that checked clients' records against the promises. 0.5.0 has it too.
- **Symptom.** A quorum needed a validator whose disk had been full for longer than the rest of the epoch. The next commit came 5.1 s after space returned.
- **Cause.** The node retried every 2 s, and each start then waits 3 s for a later validator set.
- **Fix.** The wait ends as soon as the free space has risen. Under a quota, which the free space does not show, it still takes 2 s.
- **Another run** took 10.3 s, after [a failed write of backfill](failed-backfill-write-outlasts-full-disk.md).
- **Test.** `TestRetryOfAFullDiskWaitsOnlyUntilSpaceReturns`.
