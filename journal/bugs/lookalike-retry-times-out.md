# The retry of a 65th lookalike ended as `unknown`

**Found by** a model tester of the clients, on real processes.

**Symptom.** Of 70 references that differed only in case, 6 timed out on a healthy chain.

**Cause.** The SDK signed again one window after the checked height, just before the other 64 left the window, and then waited for a second window.

**Fix.** It waits for one window after the block of the duplicate. Each further 64 lookalikes still take another window.

**Test.** `TestRowWithTooManyLookalikesIsSignedAgainOnceTheyHaveLeftTheWindow`.
