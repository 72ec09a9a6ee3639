# Deadlines by the clock

## Problem

A payment that timed out during a stall executed 2 min 23 s later, because a batch's window counts heights. Pending groups had a deadline,
but the voter's tolerance was the drift times (round + 1), so after a stall of ten rounds a group could settle 22 s late. Slices execute before the block's time
is known, and a faulty proposer can date its block just after the parent.

## Options

All were judged by reasoning; the chosen one was then run in the simulator.

| Option | Why not |
|---|---|
| The first slice carries the block's time | Changes the slice format, and the relay that rebuilds slices from batch keys. The time would also be up to a second old when the block is proposed |
| A lower bound on every block's time | A slow clock or link would cost rounds on a chain that uses no deadline |
| A tolerance that grows with the round | Keeps the chain live, and is the fault above |
| A deadline for each row | A proposer can omit only whole batches. One with deadlines spread over a minute would wait until all had passed |
| **Batches use the parent's time, the proposer omits those that are nearly due, and the voter has one tolerance** | Chosen. A batch without conditions keeps its bytes |

## Liveness

With a fixed tolerance, a network that is slower than the drift would refuse every block once some waiting row is always about to be due. So the
distance grows on the proposer's side: the horizon is the block's time plus the time by which the height has exceeded two intervals. It is a function
of the header, so a voter can compute it for the release of waiting rows and for the inclusion rule. Without the growth,
`TestDeadlinesDoNotStallAChainWhoseLinksAreSlowerThanTheAllowedDrift` fails.

The voter takes the earliest deadline of any waiting entry, not of those that the block really releases. The exact value would put the release before the
prevote, and gains nothing against a firm that staggers its own deadlines.

"Nothing settles in a block dated at or after its deadline" is a voter's rule, not a validity rule, so that stored blocks with older actions stay valid.

## Result

20,000 simulator seeds with deadlines settled 230,388 outcomes and expired 192,859, none late. One seed failed, by a complaint against an honest
proposer under faulty relays; no deadline was refused in it, and seeds without deadlines have that failure too.
