# Late blocks from the future got an honest proposer demoted

**Found by** simulator seed 97,770. It was the open part of [late-block-blames-honest-proposer](late-block-blames-honest-proposer.md).

**Symptom.** A faulty proposer dated its block ahead, and withheld it from the proposer two heights later. That one's block came late enough for a complaint.

**Cause.** After a parent from the future, a proposer waits an interval from the parent's arrival. For a deferred proposal it took the time of the replay instead.

**Fix.** The time for which the proposal was deferred is subtracted. The pace bucket still bounds how early a block can be cut.

**Cost.** None.

**Test.** `TestHonestProposerKeepsItsTurnsAfterLateBlocksFromTheFuture`, which was an expected failure.
