# The chain stalled because a validator never reloaded its locked block

**Found by** a model tester of consensus, on real processes.

**Symptom.** With exactly a quorum running, one validator held the only lock of a height, and its previous block was damaged. After a restart all three
voted, but nothing was committed until that validator restarted again.

**Cause.** The locked block was read from the log only at the start. The replay had stopped one height lower, so the node later restored the lock without its block.
It could neither propose that block nor prevote another.

**Fix.** On entering any round, a validator that is locked on a block which it does not have in hand reads it from the log.

**Test.** `TestLockedBlockIsReloadedOnceTheDamagedHeightBelowItIsRepaired`.
