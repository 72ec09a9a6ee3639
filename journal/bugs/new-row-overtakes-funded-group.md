# A new waiting row took the funds of an older group, trade or cycle

- **Found by** a model tester that checked its record against the promises.
- **Symptom.** A group waited for two accounts. One file funded both, and its next row, with `wait`, took 1.00 from the second. The group stayed open.
- **Cause.** The [rule against overtaking](new-row-overtakes-funded-rows.md) summed only the needs that are queued at the row's account, and an instruction is queued at one account.
- **Fix.** From protocol 5 on, the sum also has what queued instructions need of their other accounts, from a derived index. One that is short where it is queued does not count, so a counterparty's
  unfunded trade holds back no row. That test costs a lookup for each instruction. So if more than 16 fit the account, or the firm's rows have examined 131,072 in the block, all of them count, by a cached sum.
- **Rejected, by reasoning.** Counting all of them always: two unfunded trades would send a whole file through the queue. Ignoring those beyond 16: the bug would remain for any busy dealer.
- **Cost.** An account that has over 16 such instructions and cannot pay them all settles its rows with `wait` in the closing step, at most 8,192 a block. A queued instruction has two index entries for each further debit account.
- **Test.** `TestNewWaitingRowLeavesTheFundsToAnOlderGroupAtEachOfItsAccounts`, `TestGroupThatIsShortElsewhereHoldsBackNoRowUnlessThereAreMany`, `TestRowsOfABlockExamineABoundedNumberOfShortGroups`. The ledger model no longer takes the answer from the block if the older instruction is funded.
