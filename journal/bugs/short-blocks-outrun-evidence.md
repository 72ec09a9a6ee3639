# With very short blocks, a distant witness missed the 20 heights

**Found by** the simulator: 6 of 572 runs with 50 ms blocks, in the [review of the schedule](../schedule-review.md#limits). A run with 10 ms blocks and a sole witness at a one-way delay of 250 ms always showed it.

**Cause.** The promise counts heights, and gossip takes time. A nearby quorum decided more than 20 heights before the witness's first message arrived.

**Fix.** A quorum cannot know of the offense yet, but it knows the distance. Below an interval of 100 ms, the pace follows the one-way delay of the most distant connected validator, up to 100 ms. Nodes can measure different delays, so round timers start later by the largest possible difference.

**Cost.** Such a chain is slower over distance, and a faulty validator that seems distant can slow it to 100 ms a block. A dead proposer costs up to 90 ms more. Nothing changes from 100 ms on.

**Rejected.** A higher minimum for `block_interval_ms` would leave existing chains as they are, and forbid short blocks at one site. Without the cap, one faulty validator could set the pace.

**Test.** `TestOffenseCommitsWithinTwentyShortHeights`.

**What stays open** is `slow-witness-misses-twenty-heights`. In the same simulation, one-way delays up to 1 s kept the bound; 1.5 s took 21 heights, and 2.5 s took 31.
At 2.5 s the first message alone takes 25 blocks of 100 ms, so no gossip can help, and only a slower chain can. That was tried with a cap of 10 s: the one distant validator, with a 3,000th
of the power, then held the chain to 27 heights a minute. A faulty one can seem as distant as it likes, so any cap leaves a slower link, and no cap lets it stop the chain.
Until that message arrives, the quorum has the same inputs as in a run without the offense, so no rule for evidence can help.
`TestOffenseOfASlowWitnessCommitsWithinTwentyHeights` is the expected failure, and `TestOffenseOfASlowWitnessCommitsWithinTwentyHeightsOfItsArrival` asserts what does hold.
