# A cut after an empty row split a group

**Found by.** A model tester of other testers' leads.

**How it showed.** Two of three rows settled as a group.

**Cause.** An empty row marked the end of a group, but was also accepted inside one.

**Fix.** Without a control total, it is refused inside a group, trade or cycle, unless every row follows one. See [the design](../rerun-and-truncation.md).

**Cost.** Such a file needs `--expect-rows`.

**Test.** `TestNoCutChangesAPaymentOrSplitsAGroupTradeOrCycle`, which cuts generated files at every byte.
