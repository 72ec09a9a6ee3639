# Funded rows stayed queued behind each other, and expired

**Found by.** A model tester of protocol 5, before its release.

**How it showed.** One older row got its funds while a file of 450,001 rows with `--queue` ran. From then on each block settled 10,240 rows, and 118,000 to 164,000 funded rows expired.

**Cause.** The [first rule against overtaking](new-row-overtakes-funded-rows.md) queued a funded row if any queued instruction fitted its account. That row then held back the next, so the queue sustained itself.

**Fix.** A funded row waits only if it would leave the account less than the sum of the queued needs that each fit it. So it waits only while the account cannot pay them all.
A derived index counts the queued instructions by account and need, and caches the sum of each subtree.

**Other options.** None was built. With the sum of all queued needs, one unfundable row brings the bug back, and with sums by powers of two, one that is slightly too large. A sum over the index by age needs a scan
if large and small rows alternate. If only rows that once lacked funds held others back, the rows behind them could be overtaken.

**Cost.** One more index update when an instruction enters or leaves a queue, also in protocol 4.

**Test.** `TestNewWaitingRowSettlesAtOnceIfTheOlderRowsKeepTheirFunds`, `TestQueuedNeedsAgreeWithAListAfterEditsOfCopies`. The ledger model agreed for 200 seeds, and for 200 across the upgrade.
