# After a fork, a rerun from another machine paid on the second branch

**Found by.** A model tester of the runbooks. It was a known limit.

**How it showed.** The receipts directory then proved a double payment.

**Cause.** Only the state directory tied a run to its branch.

**Fix.** The highest valid receipt in `--receipts` and in `--receipt-set` counts as a saved block. Without any earlier output or state, nothing shows the first branch.

**Cost.** One listing of the directory, and one more decoding of the set.

**Test.** `TestCommandReportsAForkAgainstTheBlockOfAnEarlierRun`.
