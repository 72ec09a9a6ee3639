# A truncated trade settled without its payment

**Found by.** A model tester of the settlement functions.

**How it showed.** A trade of three legs lost its last line, and the delivery settled after the affirmation.

**Cause.** The last trade counted as cut only if it was shorter than the longest.

**Fix.** Payment, trade and cycle files share one rule for their end. See [the design](../rerun-and-truncation.md).

**Cost.** A trade file needs a final empty line or a control total.

**Test.** `TestNoCutChangesAPaymentOrSplitsAGroupTradeOrCycle`, which cuts generated files at every byte.
