# The rerun of a command with a duration was refused

**Found by.** A model tester of the settlement functions.

**How it showed.** `group post --deadline 8h` and `mandate grant --expiry 24h` gave `refused` for what had executed.

**Cause.** The duration became another time, which is part of those actions.

**Fix.** If the reference is used, a duration takes the time of the first action. Ignoring the time in every comparison would have reported a grant with a stated, later expiry as done.

**Cost.** One lookup.

**Test.** `TestRerunWithADurationReturnsTheFirstResult`.
