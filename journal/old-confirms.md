# Confirming an old height without contradicting earlier votes

**Problem.** In 0.2.0 a faulty quorum could name an honest validator. It extended the lagging validator's own chain with a block
whose parent time was 1, served a snapshot above it, let backfill close the gap, and asked for that block's confirm. Backfill
checked hashes and no times, and the signer compared a confirm only with its current position. With any earlier vote, the confirm
verified as `forward_lunatic`.

Proposals, prevotes, precommits and timeouts are signed only at the signer's position, which moves forward with rising times. Confirms are
the one statement that can be about another height. Three paths ask for one: the parent's confirm, a peer's request, and the node's own.

| Option | Result |
|---|---|
| Check times in backfill, and nothing else | Closes the reported case. By reasoning it leaves another: if pruning removes the heights below an open gap, the gap closes without a parent to compare, and the block at the junction can have another context than the one that the validator voted on |
| Never confirm a height that was not executed here | Safe. But a height whose confirm certificate every node lost, as after a power loss on all machines, has no receipt for ever once a third of the power has state-synced |
| Walk the headers from the position down to the height on each request | Needs no stored state, but a year is 31 million headers, and the walk must go on to the genesis |
| **The signer records each jump** | Chosen. 48 bytes for each state sync, and at most 16 header reads for a request |

**Chosen.** When the signer moves to a context that is not the child of its last, it records that last context. A run of heights between two jumps is one chain
with rising times, so a confirm that contradicts anything in the run also contradicts its last context. The signer confirms a height only if the stored chain leads
from it to the position, every jump below it has an earlier time, and the chain passes through every jump at or above it. Backfill keeps the stored chain's times rising.

**Wrong guess:** that this replaces the older rule, which confirms no backfilled block above a gap. It is not needed for safety any more, but a fault test
states it, and a record of 0.2.0 lists no jumps. It stays.

A backdated block that a node of 0.2.0 had already backfilled needed [a further rule](bugs/backdated-block-of-0.2.0.md).
