# A returning validator's conflict waited for its catch-up

- **Found by** a model that made `partition-return` count its 20 heights from the heal again. The count had been [moved](../replaced-tests.md#the-start-of-the-20-heights-in-partition-return) after it failed.
- **Symptom.** Beside four busy loops on two cores, seven runs took 7 to 19 heights of 200 ms. The slow conflict was a vote on the returning validator against one on another node.
- **Cause.** A node forwards a vote only once it knows that the vote differs from its height's block. For a height above its tip that is after the catch-up, which grows with the partition and the load.
- **Fix.** With its resync, a node also forwards the votes above its tip whose statement has no quorum among those that it holds, the least supported first. Six such runs each took 7 heights.
- **Not taken.** All 25,000 votes are more than a peer's budget. Forwarding at their arrival cannot tell a lone vote from the first of 200.
- **Cost.** At most 256 further votes for each resync, which is at most once in 10 s. Further ones wait for the catch-up, and those below a snapshot for the backfill.
- **Test.** `TestReturningNodeProvesAConflictBeforeItHasCaughtUp`, and `scenario partition-return`.
