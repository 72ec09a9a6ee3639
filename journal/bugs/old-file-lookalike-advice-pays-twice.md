# A file that an earlier release had paid was refused, and the advice paid a row twice

**Found by** a model tester of the upgrade, on real processes. It was a regression of the wider lookalike rule.

**Symptom.** 0.3.0 settled `Łódź-1` and `Lodz-1`, with equal accounts and amount, from one file. After the upgrade the rerun refused the file, and advised a clearly
different reference for one row. That paid the row again.

**Cause.** The check of a file assumed that at most one of two lookalikes can have been executed.

**Fix.** It looks both references up, and accepts the pair if each is used in its exact spelling; both rows are then repeats. If the lookup fails, the refusal says to change neither.

**Test.** `TestLookalikesOfOneFileAreAcceptedOnlyIfBothWereExecuted`.
