# Above capacity, goodput falls

**Found by** the benchmark: at 35,000 signatures a second 14,900 executed, though 27,000 hold. **Fixed in part, and open.**
The demotions under such a load have [their own entry](saturation-demotes-honest-firms.md).

| Cause | Fix | Test |
|---|---|---|
| An entry node refused only above 1 MiB of a firm's batches | It also refuses behind more than 64 overdue ones. A few censored batches cause no refusal | `TestEntryNodeWhoseBatchesHaveLongWaitedRefusesFurtherOnes`, `TestFewOverdueBatchesCauseNoRefusal` |
| Each firm and entry node kept 512 KiB in every pool, which each proposer verified again | 16 KiB, once a height has passed the backlog over | `TestBacklogStaysAtItsEntryNodeOnceABlockHasPassedItOver` |
| The SDK's resend budget counted calls of any size | It counts batches | `TestResendBudgetCountsBatches` |

**Cost.** A firm with a backlog is refused sooner. Fewer large calls leave a silent node within its first second.

## Measurements

64 validators and the load shared one machine of 32 cores, with one signature a row. The figures are rows executed a second, in three alternating runs of 20 to 25 s.
Only the first row had a quiet host. In the others the host withheld a tenth to a half of the processor time, so they show the collapse, but no reliable gain.

| Change | Offered | Before | After |
|---|---|---|---|
| The refusal, and [turns for a relay's firms](backlog-starves-firms-of-one-relay.md) | 40,000 | 6,192, 9,525, 7,458 | 9,108, 7,984, 9,031 |
| All three fixes, with those turns | 13,000 | 279, 533, 5,880 | 783, 6,496, 5,146 |
| | 24,000 | 346, 300, 5,528 | 4,138, 4,152, 6,433 |
| On top of those, the attempt below | 30,000 | 311, 1,544, 287 | 734, 1,839, 557 |

## What remains

Every run below 1,000 a second lost two or three rounds a height, and took 6 to 9 s for each. Only a large block raises the [suspicion of an overload](firm-suspends-strict-rounds.md),
and that of round 3 has at most 1 MiB, so the next height is strict again. `TestHeightsThatLoseEveryStrictRoundConfirmAnOverload` is expected to fail.

**Attempt.** Three lost rounds raised the suspicion, and large blocks prolonged a confirmed overload. The first passes that test, but two of three runs still collapsed, probably
because a third of the power must fail first. Neither is in the product. Trusting a validator's own scheduling delay was not built: a firm that floods the validators could then suspend inclusion.

The first rule was built again, and run alone: 24 validators and the load on four cores, 8,000 rows a second with one signature each, two alternating runs.
They executed 218 and 72 rows a second without it, and 138 and 127 with it.

On a chain with small blocks, the SDK also [signed more than could execute](overload-test-shared-its-process.md).
