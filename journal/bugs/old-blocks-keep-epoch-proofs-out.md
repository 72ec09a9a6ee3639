# A stale peer's old blocks kept pushed epoch proofs out

**Found by** a model, from reading. A unit test shows the refusal; it was not run on real processes.

**Symptom.** A node that had just committed an old block refused [pushed epoch proofs](lagging-node-refuses-new-validators.md). A retired validator that supplied one block
every few seconds could so keep a returning validator from learning the current ones.

**Cause.** Pushes were accepted only in a stall, and any commit ended the stall.

**Fix.** They are also accepted while the last block is older than 3 s plus four block intervals.

**Cost.** A node that catches up, or whose clock is ahead, tells anyone its last epoch and checks the proofs that anyone sends, as a stalled one does.

**Test.** `TestCommitOfAnOldBlockDoesNotKeepPushedEpochProofsOut`.
