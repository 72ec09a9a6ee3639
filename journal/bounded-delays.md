# Delays that a faulty or failed validator caused

**Found by** a model, in [the work that did not ship](refused-work.md). **Fixed.** Each cost only time, and each had a test that was expected to fail.

| Cause | Result before the fix | Fix |
|---|---|---|
| An abstention ended the round before the voters judged it | A proposer that abstained 200 ms after its due time was not demoted | Leaving after the due time does not end the round before the complaints. A restart before it still demotes nobody. `TestProposerThatAbstainsAfterItsDueTimeIsDemoted` |
| The timers grew with the parent's decision time, whatever its size | After a decision of 1.5 s, a silent proposer's round lasted 2.65 s instead of 0.4 s | Only own work or three slow heights count. `TestOneSlowDecisionOfAnEmptyBlockLengthensNoTimer` |
| A confirm was sent again only on request | If its three collectors failed, the certificate took 3 s | One retry. `TestConfirmThatItsCollectorsLoseIsRetriedLikeAVote` |
| Participation data started no probe | A proposer that vanished two heights earlier cost 0.46 s | [Probes of suspects](failure-tail.md). `TestProposerThatVanishedTwoHeightsEarlierDelaysNoBlock` |
| A proposer that was far behind got the time of one that lacks only the parent | Its round lasted 1.3 s | It ends at once. `TestProposerThatIsManyHeightsBehindGetsNoMoreTime` |
| Batches sent to the proposer alone; a silent relay tried again after 30 s; a retry on a silent tree; a lagging root's drops | A p99 of 2.2 s; three attempts and 1.3 s; 4 of 10 batches dropped | In [the data path](../docs/architecture.md#relay-trees) |
