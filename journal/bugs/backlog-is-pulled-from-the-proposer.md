# With a backlog, the chain stays at half of its load after the loss of a site

**Found** on the reference cluster, in run F3 with the [first fix of the collapse](../outage-recovery.md).

**Symptom.** The remaining 150 validators executed 28,000 of 60,000 transfers a second for as long as clients kept sending.

**Cause.** Every bundle of a backlog is overdue, so entry nodes sent it straight to the coming proposers. Blocks then named bundles that the trees had not relayed, and every validator pulled them from the proposer.
A root even pulled those that waited in its own inbox. The block budget counted that wait, so the backlog stayed.

**Fix.** [One direct copy while the pool has a backlog, and a root supplies what a slice names](../saturation-on-the-cluster.md#a-backlog-must-not-leave-the-trees).

**Test.** `TestBacklogOfThePoolLimitsDirectCopiesToOne`, `TestSliceThatNamesBundlesInTheRootsInboxesNeedsNoPull`, `TestBundlesThatExpiredAtTheRootsAreAllSentAgain` and `TestOneSlowHeightLeavesTheUsualThroughput`.
