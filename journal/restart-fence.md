# Restart fence and the signer record

**Problem.** Honest operators sign twice by restoring a backup, and a node cannot tell an old disk from a current one.

| Option | Result |
|---|---|
| Trust the signer's file | A restored backup signs twice |
| Sit out a fixed number of heights | A cluster that restarts as a whole never resumes |
| Ask a quorum for positions and fence above the highest | Chosen |

Wrong guesses in the fence's first draft, each shown in an abstract model of 4 to 7 validators before this code existed:

- A wiped node could vote right after the fence. Two wipes forked four honest validators. Random search missed it; a script found it.
- Adopting a peer's lock stalls when no disk holds the block.
- Asking only the current validator set names an honest validator at an epoch boundary.

The revised rules showed no violation there in 182 million exhaustively searched states and 3.2 million random runs.

**Counting answers.** The plain reading is: verify each answer's certificate, take the highest, catch up to it. An
answer from an unknown epoch cannot be verified until catch-up is done, and a false one must not delay the node. The
code turns this around: an answer counts once the node's own position, which moves only on verified certificates, is
at or above it, and the fence is the node's position at that moment. Unproven claims then need no handling at all.

**Syncs.** A signer that stores each signature costs a sync for the proposal, the prevote and the precommit. The fence
already spends the stored position at every start, so the record holds only the position and the lock, inside the block
log. A height costs two syncs (lock; commit together with the next position) instead of four.

**Confirms of a fenced validator.** First version: it sent none, so that the schedule would not count it as present and
make it a proposer that cannot propose. A test with exactly a quorum running then got no receipt until the certificate was
requested again. Now it confirms to the collectors that are not proposers.
