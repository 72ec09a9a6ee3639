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

One run each. Counting the credit in the median of three light heights, and not the shortest, gave 3,419; that is not in the product.

**Second fix.** With heights of 2 s, two more limits held. A height that follows a slow one cuts its block at once, so all work misses a block and every commit still counted as late. Now a commit is not late, and the headroom grows,
if three heights were long and light and the work has missed at most one block. A backlog in the network still ends that.
And each lost round was a stall to the SDK, which renewed [its credit](backlog-floods-nodes-of-previous-release.md), while no receipt was fast enough to raise that. A receipt now also counts if its block is at most three above the height that was verified at the sending.

| 600 ms | Transfers a second from 10 to 40 s after the rise, for each run |
|---|---|
| Before | 2,585 |
| Only the window | 3,285; 3,429 |
| Only the SDK | 3,741 |
| Both | 8,285; 8,327 |

With half of the nodes on 0.5.0 and uplinks of 10 Mbit/s, the goodput after an outage was 7,016 and 6,997 before, and 6,831 and 8,185 after, on a busy machine.

**Tests.** `TestWindowFollowsLongHeightsOnlyIfTheyAreLight`, `TestHeightIsLightWithoutLongChecksOrWaits`, `TestHeadroomReturnsOnSlowDisksUnlessWorkWaitsInTheNetwork` and `TestReceiptOfSlowHeightsIsTimelyUnlessItHasMissedBlocks`.
