# A withheld block got an honest proposer blamed

**Found by** simulator seeds 703,396 and 103,908. [A third case](late-future-blocks-demote-proposer.md) was fixed later. No answer was wrong.

A faulty proposer can give its block to some validators up to a second late. Two judgments assumed that every validator commits at about the same time.

| Who got the block late | What went wrong | Rule now |
|---|---|---|
| A later proposer | Its [pace bucket](../pace.md) was charged 0.65 s later than the voters'. That offset stays while faulty proposers keep the buckets from filling, so eight heights later its token, and its block, came after the complaints | Voters allow for a bucket that trails theirs by one token, up to an interval after their entry into the height, or after the recovery time if the proposer says that it lags |
| A voter | It offered a bundle while the next block already waited among its deferred messages, and then dated that block by its own entry into the height | A block is dated by the arrival of its first proposal or certificate |

**Wrong guess:** that the parent was the late block. In the first seed it was block 1, and the complaint came at height 10.

**Cost.** None while a bucket holds two tokens, which is the steady state. After heights that passed early, a silent proposer gets up to one interval more, which those heights had saved.

**Not taken.** A proposer that ignores its own token would cut its block up to an interval early after every rushed parent. Charging the bucket at the block's time would let a proposer backdate its way to more heights.

**Tests.** `TestHonestProposerKeepsItsTurnsAfterALateBlock` and `TestValidatorThatGetsTheParentLateReportsNoHonestOmission` script the schedules, and fail without the fix. They replace two pinned seeds.
