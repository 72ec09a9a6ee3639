# With very short blocks, an offense can miss its 20 heights

**Found by** the simulator: 6 of 572 runs with 50 ms blocks, in the [review of the schedule](schedule-review.md#limits). **Open.**

**Cause.** The promise counts heights, and gossip takes time. A quorum that has not yet heard of the offense cannot know that it should wait, so no rule keeps the bound at every interval and distance. Only a higher minimum for `block_interval_ms` would, and that changes which genesis files and votes are valid.

**What was tried.** 400 further runs on timely links with 50 ms blocks had no such miss, before or after the present fixes. Nor had 48 runs with junk and a witness at 50 ms, with blocks of 50 and 10 ms. The test has 10 ms blocks and a sole witness at a one-way delay of 250 ms; at 100 ms that run keeps the bound.

**Test.** `TestOffenseCommitsWithinTwentyShortHeights`, expected to fail.
