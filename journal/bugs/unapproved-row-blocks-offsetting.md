# A row above the threshold blocked the offsetting of other rows

**Found by.** A model tester of protocol 5, before its release.

**How it showed.** Under a daily threshold of 100.00, a firm queued 90.00, paid 20.00, and queued 50.00. Its counterparty queued 50.00 and 40.00 back. The two rows of 50.00 offset
each other and needed no approval, but all four waited, and the command line said of the first only that its account was short.

**Cause.** A regression of [an earlier fix](queued-row-fails-instead-of-awaiting-approval.md). Offsetting dropped a selected row above its threshold, but left it queued. In every block that
row displaced the smaller one, and was then dropped together with the rows that it funded.

**Fix.** From protocol 5 on, an instruction that can await a second key is never a candidate: offsetting returns it to the unapproved ones when it collects the candidates, funded or not.
The ledger model replays that step, and no longer waives the progress of offsetting beside such a row. It now also tells a revoked approval from a missing one, as the ledger does.

**Other attempts and limits.** Returning only the selected rows was not built. A return has no outcome, so the model would need a copy of the selection heuristic, and each such row could cost the others a block.
The model follows a return only while no budget can end a phase. Rows that exceed a daily threshold only together stay candidates, as in protocol 4.

**Cost.** One comparison with the threshold for each leg of a candidate with an id. The table has the median time to finish a block, in ms, in `BenchmarkQueues/unfunded` with a daily threshold and
20,000 rows for each firm, in alternating runs on a busy machine. The first version looked up the keys of every candidate, so `mayExceedThreshold` now precedes that.

| Version | 1 firm, before | 1 firm, after | 40 firms, before | 40 firms, after |
|---|---|---|---|---|
| First | 10, 12, 13 | 15, 14, 15 | 63, 41, 58 | 58, 60, 79 |
| Final | 18, 12, 9 | 27, 10, 11 | 51, 29, 35 | 36, 35, 39 |

**Test.** `TestRowAboveTheDailyThresholdDoesNotBlockTheOffsettingOfOthers`, `TestDailyThresholdBoundsTheSumOfAnOffsetSet`, `TestLedgerAgreesWithTheSettlementModel`.
