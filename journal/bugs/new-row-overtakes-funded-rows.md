# A new waiting row took the funds of older rows

**Found by.** A model tester of the settlement functions.

**How it showed.** A payment funded 60,000 waiting rows exactly. A later row with `wait` settled at once, and 1,000 older ones stayed.

**Cause.** A row with `wait` looked only at the balance, and older rows are released at the end of a block, within a budget.

**Fix.** From protocol 5 on, such a row waits if it would take funds from instructions that are queued at one of its debit accounts and fit it.
The first version made it wait behind any that fitted, which [kept funded rows in the queue](funded-rows-stay-queued-and-expire.md). The closing step then settles them by age, often in the same block.

**Other attempts and limits.** A row without `wait`, or with `reserve`, still takes what is available. An instruction with several debit accounts at first [held back rows at only one](new-row-overtakes-funded-group.md).

**Cost.** One index lookup for a row with `wait` on an account with a queue. Behind a funded backlog, such rows share its budget of 8,192 legs a block.

**Test.** `TestNewWaitingRowLeavesTheFundsToOlderRowsThatFit`.
