# A restart during backfill cancelled the comparison of held votes

**Found by.** A model tester of accountability. The limit of 1,024 heights was documented.

**How it showed.** A vote that was submitted after a state sync, for a height that backfill had not reached, was never compared if the node
restarted in between.

**Cause.** The heights that wait for backfill were a list in memory, of at most 1,024, whose records had to stay in the detector's cache.

**Fix.** They are a set of ranges in a log of their own, synced with the statements before a submitter is told `deferred_count`. The
comparison is explicit, so it does not depend on the cache. It runs on a timer, also while the chain is stalled. The height that was being
decided when the snapshot arrived is noted too.

**Cost.** Two more syncs for a call with deferred items.

**Test.** `TestVotesThatWaitForBackfillAreComparedAfterAPowerLoss`.
