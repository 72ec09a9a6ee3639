# A receipt with a successor's commit let forgers go unnamed at a handover

**Found by.** A model tester of the fixes, before any release had the bug.

**How it showed.** Two receipts of an epoch's last block, one with a confirm of the old keys and one with a commit of the new keys, named
nobody and gave no further proof. A node stored that weak proof, and kept it when it had found a strong one.

**Cause.** The two statements are under different sets. The node stopped at its first proof, and kept the first of each height and class.

**Fix.** The verdict has `further_proof` for such a pair, in both verifiers. A node also compares with its commit of the next height unless
it has named over a third, and a proof that does replaces a stored one that does not.

**Cost.** One more commit is read for an inconclusive fork.

**Test.** `TestForgedSuccessorAtAHandoverIsAttributedAndReplacesAWeakerProof`, and the vector `successor-before-a-handover`.
