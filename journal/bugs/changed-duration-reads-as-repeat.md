# A duration that had changed by a few minutes passed as a repeat

**Found by.** A review of [the rerun with a duration](relative-deadline-rerun-refused.md).

**How it showed.** `mandate grant --expiry 24h5m` under the reference of a grant for `24h` exited with 0, and changed nothing. No release has this.

**Cause.** The action has only a time. The first duration was derived from the time of its block, which can be 2 minutes before the command or 10 after it.

**Fix.** A duration gives a time whose milliseconds are its seconds modulo 1,000. Durations that the block's time cannot tell apart differ by at most 720 s, so they differ there. A narrower window would have refused the rerun of a slow command.

**Cost.** The time is up to a second later. The rerun of an action that 0.5.0 has submitted with a duration is `refused`, as it was in that release.

**Test.** `TestRerunWithADurationReturnsTheFirstResult`.
