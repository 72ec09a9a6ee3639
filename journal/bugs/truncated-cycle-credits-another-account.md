# A cycle that was cut in its last cell credited another account

**Found by.** A model tester of the settlement functions.

**How it showed.** Account 301 received the position of account 3015.

**Cause.** Only payment and trade files checked their last cell.

**Fix.** Payment, trade and cycle files share one rule for their end. See [the design](../rerun-and-truncation.md).

**Cost.** None beyond that rule.

**Test.** `TestNoCutChangesAPaymentOrSplitsAGroupTradeOrCycle`, which cuts generated files at every byte.
