# While slow disks stretch the heights, the admission window holds the chain far below its capacity

**Found by** a model tester.

**Steps.** 4 validators carry 1,000 transfers a second. Each fsync then takes 400 ms more, so a height lasts 1.4 s, and the load rises to 8,000 a second, which the same disks carry if it comes first.

**Cause.** The window took a long height for an overload unless three blocks had under half of the recent peak's work, which a constant or rising load never gives. So every commit was late,
and the credit was counted in heights of 1.1 s while a batch needed two real ones.

**Fix.** A height also counts as unloaded if this node has spent under a quarter of an interval on its checks and on the wait for its data, unless the links are slow.

| Added to each fsync | Transfers a second from 10 to 40 s after the rise: before | After |
|---|---|---|
| 400 ms | 3,985 | 8,811 |
| 600 ms, which also loses rounds | 1,038 | 2,864, and rising |

One run each. With heights of 2.5 s the credit still grows by only a tenth in 10 s at the end of the run. Counting it in the median of three light heights, and not the shortest, gave 3,419; that is not in the product.

**Tests.** `TestWindowFollowsLongHeightsOnlyIfTheyAreLight` and `TestHeightIsLightWithoutLongChecksOrWaits`.
