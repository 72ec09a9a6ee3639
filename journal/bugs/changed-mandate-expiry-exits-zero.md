# Another duration under a used reference exited with 0

**Found by.** A model tester of the fixes of payment files.

**How it showed.** `mandate grant --expiry 1h` after `--expiry 720h` reported the first grant as its own. No release has this.

**Cause.** A rerun replaced any duration by the time of the first action.

**Fix.** It does so only if that time minus the duration is when the first command can have started: from 10 minutes before its block to 2 minutes after. The same holds for `group post`.

**Cost.** The ledger has no record of the duration, so a change within those bounds is taken for a repeat, which prints the first time. The rerun of an action that took longer to execute is refused, as in 0.5.0.

**Test.** `TestRerunWithADurationReturnsTheFirstResult`.
