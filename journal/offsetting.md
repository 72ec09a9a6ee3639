# Which rows offsetting drops

**Problem.** A owes B 100 and B owes A 100, and each has 50. The largest set of waiting rows that fits on its net effect is a knapsack problem, and a block has milliseconds.
The usual rule starts from all rows, and drops the newest row of a short account until none is short. One old, unfundable row at one member then breaks a ring of 40.

## Options

All start from the candidates of every firm, and only drop. The value columns are the share of a day's value that settles, for three seeds:
`go test ./internal/core/chain -run '^$' -bench PaymentDay`, with 40 firms, 20,000 payments and 600 blocks. The rings are the 32 cases of `TestRingSettlesInOneBlockDespiteUnfundableRows`.
These runs had 1,638 candidates a firm.

| Rule for a short account | Funded with its net debit | With 0.5% of its gross debits | Rings that fail |
|---|---|---|---|
| No offsetting | 100, 100, 98.6 | 67.9, 66.5, 64.3 | 32 |
| Drop the newest | 100 | 67.9, 66.5, 66.2 | 27 |
| Drop what no payee needs; then the smallest row that covers the shortfall, or else the largest | 100 | 68.9, 67.4, 66.8 | 1 |
| Keep the largest rows that fit | 100 | 67.7, 66.0, 65.2 | 0 |
| **First drop, everywhere, what exceeds all of an account's funds and credits; then keep the largest** | 100 | 67.9, 67.8, 64.2 | 0 |

I expected the rule to decide the value. It does not: the rules differ by less than the seeds do, and letting later rows pass is what doubles the 33% that settles without a queue.
Offsetting settles the last percent at the end of a day, and gridlocks. So the rule was chosen for the cases that a desk can reason about.

The third rule was built first. With 50 each, it failed on "A owes B 100, B owes A 100 and 151": it dropped the 100 as unneeded before it saw that the 151 could never be paid.
The fourth fails when unfundable rows form a chain, since each makes the next look funded, and the next then displaces the ring's row
(`TestRingSettlesInOneBlockIfEveryMemberHasAnUnfundableRow`). The first pass of the last rule removes such chains from their start.

With today's 819 candidates a firm, the same days settle 67.7, 68.0 and 66.2%. The days of the reference model in Python, seeds 1 to 3, settle 100% with net debits,
and 66.2, 66.1 and 67.0% with 0.5%; that model, with unbounded offsetting, gives 66.3, 66.0 and 69.2%.

## Bounds

A firm's candidates are its share of 32,768 legs, and at most 2,048. A pass over 22,400 takes 10 ms, and 40 full queues add 25 ms to a block. An account can be revisited for each
credit that it loses, so one firm's worst case is quadratic in its share; that is why it has the lower cap. `BenchmarkOffsettingCascade` builds that case for eight firms, with 1,000 visits of 1,048 debits each: 75 ms a block, in one run on busy cores.

A longer queue is covered by a cursor. At first it advanced by a whole share. The author of the independent model pointed out that two cursors then move in lockstep, and two
rows that offset each other may never be candidates together. It now advances by a part of the share that a hash of the height and the firm selects. A ring through many long queues still
needed luck, so protocol 5 [follows credits](#following-credits).

Daily thresholds are cumulative over the set: ten rows of 60% of a threshold each pass alone. A row that fails only together with older ones is dropped, not ended, and the fit is computed again.
Cycles take no part, because they are net already and one can exceed a share.

## Following credits

A row helps offsetting only if it pays an account at which another row waits. A derived index lists the queued rows by credit account and paying firm. For each account that a candidate needs, the search takes one row of
each firm whose queue exceeds its share, in turns, and then does the same for the accounts that those rows need. A firm gains at most a quarter of its share that way, and a block makes at most 32,768 lookups.

| Rejected, by reasoning and without a measurement | Why |
|---|---|
| A larger share for the linear pass | It moves the limit, and every block pays for each stuck row |
| Skip the rows above what an account has and receives, by the existing index of needs | It needs no new index, but smaller rows still hide the pair |
| Go forward, from each payer to its payees | A file that pays thousands of accounts without a queue uses up the budget |

`BenchmarkQueues`, old and new alternately, while other tests used the same cores. Medians for a block of 15,000 rows, in ms:

| Case | Slices before | Slices after | Finish before | Finish after |
|---|---|---|---|---|
| 30% wait | 22, 30, 25, 25, 26 | 30, 31, 30, 39 | 35, 48, 44, 39, 37 | 38, 42, 37, 53 |
| 40 firms with 100,000 unfunded rows each | 8, 9, 12 | 9, 10, 12, 9 | 33, 36, 50 | 68, 77, 77, 60 |
| All of those are funded, first version | 585, 573, 811 | 887, 1,044 | 950, 890, 1,355 | 1,081, 1,300 |
| The same, with a quarter of the share behind a full release | | 595, 569 | | 690, 661 |

A queued row takes 36 bytes more. The first version made the funding of all queues slower, because offsetting then settles funded rows beyond the release's budget. So a firm now has a quarter of its share, and no search, while
the release has used up both its budget and the block's. Such a block ends 62,456 rows instead of 86,839, and is still slower than a second on these cores.

**What still needs chance.** A set with two or more rows that each lie among hundreds between the same firm and account, or a firm that pays more accounts with queues than its quarter has legs. The cursors cover those as before.
