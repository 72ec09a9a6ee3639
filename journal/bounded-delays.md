# Delays that a faulty or failed validator causes

**Found by** a model, in [the work that did not ship](refused-work.md). **Open.** Each test below shows its delay on the present code, and is expected to fail.

No fix was tried here. Each costs only time, and none breaks a [guarantee](../docs/guarantees.md). The changes in `4c0dabd` retune timers and flow control, and its rule for
abstentions would also demote a firm whose proposer restarts.

## `faulty-validator-delays-blocks`

| Cause | Result of the test | Test |
|---|---|---|
| An abstention ends the round before the voters judge it | A proposer that abstains 200 ms after its due time is not demoted | `TestProposerThatAbstainsAfterItsDueTimeIsDemoted` |
| The timers grow with the parent's decision time, whatever its size | After a decision of 1.5 s, a silent proposer's round lasts 2.65 s instead of 0.4 s | `TestOneSlowDecisionOfAnEmptyBlockLengthensNoTimer` |
| Every voter pulls the batches that only the proposer was sent | At 1 MB a second on the global network, the others' p99 is 2.2 s | `TestBatchesThatOnlyTheProposerIsSentDoNotDelayTheOthers` |
| A relay's first avoidance lasts 30 s | It becomes the parent again | `TestSilentRelayIsNoParentAMinuteLater` |

## `failed-validator-delays-receipts`

| Cause | Result of the test | Test |
|---|---|---|
| A confirm is sent again only on request | If its three collectors fail, the certificate takes 3 s without a waiting client | `TestConfirmThatItsCollectorsLoseIsRetriedLikeAVote` |
| Participation data starts no probe | On an idle chain, a proposer that vanished two heights earlier costs 0.46 s | `TestProposerThatVanishedTwoHeightsEarlierDelaysNoBlock` |
| A proposer that is far behind gets the time of one that lacks only the parent | Its round lasts 1.3 s instead of 0.4 s | `TestProposerThatIsManyHeightsBehindGetsNoMoreTime` |
| A retry takes the next tree, even if that is silent too | In an overload, the batch needs three attempts and 1.3 s | `TestFirstRetryPassesOverATreeThatHasDeliveredNothing` |
| Early batches get half of a root's space | A root that is one height behind drops 4 of 10 batches that it otherwise keeps | `TestRootThatIsOneHeightBehindDropsNoMoreBatches` |
