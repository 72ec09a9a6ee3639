# Funded rows stayed queued behind each other, and expired

**Found by.** A model tester of protocol 5, before its release.

**How it showed.** One older row got its funds while a file of 450,001 rows with `--queue` ran. From then on each block settled 10,240 rows, and 118,000 to 164,000 funded rows expired.

**Cause.** The [first rule against overtaking](new-row-overtakes-funded-rows.md) queued a funded row if any queued instruction fitted its account. That row then held back the next, so the queue sustained itself.

**Fix.** A funded row waits only if it would leave the account less than the sum of the queued needs that each fit it. So it waits only while the account cannot pay them all.
A derived index counts the queued instructions by account and need, and caches the sum of each subtree.

**Other options.** None was built. With the sum of all queued needs, one unfundable row brings the bug back, and with sums by powers of two, one that is slightly too large. A sum over the index by age needs a scan
if large and small rows alternate. If only rows that once lacked funds held others back, the rows behind them could be overtaken.

**Cost.** One more index update when an instruction enters or leaves a queue, also in protocol 4, and 38 bytes for each queued row. `BenchmarkQueues` ran alternately on busy cores; medians in ms:

| Block of 15,000 rows | Slices before | Slices after | Finish before | Finish after |
|---|---|---|---|---|
| Plain | 10.5, 10.5, 11.1 | 11.6, 10.2, 10.3 | 7.2, 8.4, 8.7 | 9.9, 6.9, 7.6 |
| 30% wait | 34.6, 34.6, 38.2 | 49.8, 49.0, 56.7 | 41.1, 42.5, 40.9 | 44.5, 43.3, 45.0 |
| A funded backlog ends 9,990 | 26.2, 28.3, 27.7 | 43.7, 37.3, 39.7 | 53.9, 56.6, 55.3 | 50.9, 46.6, 42.0 |

The first version removed ended rows from the index in the closing step, which is on the critical path: the last finish took 64, 65 and 79 ms instead of 49, 45 and 53. Now the next block removes them, with their other search entries.

**Test.** `TestNewWaitingRowSettlesAtOnceIfTheOlderRowsKeepTheirFunds`, `TestQueuedNeedsAgreeWithAListAfterEditsOfCopies`. The ledger model agreed for 200 seeds, and for 200 across the upgrade.
