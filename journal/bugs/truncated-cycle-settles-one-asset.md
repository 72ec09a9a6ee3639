# A cycle that was cut between two assets settled one of them

**Found by.** A model tester of the desk's commands.

**How it showed.** The USD positions settled without the EUR ones, and the whole file was then refused.

**Cause.** The reader checked only the sums.

**Fix.** Payment, trade and cycle files share one rule for their end. See [the design](../rerun-and-truncation.md).

**Cost.** A cycle file needs a final empty line or `--expect-rows`.

**Test.** `TestNoCutChangesAPaymentOrSplitsAGroupTradeOrCycle`, which cuts generated files at every byte.
