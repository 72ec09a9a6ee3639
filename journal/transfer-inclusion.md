# Transfer inclusion

## Problem

A proposer that leaves transfers out breaks no rule that a stranger could check. With 30% of the power doing so, a transfer waits
for the next honest proposer, and runs of three or four faulty turns are common.

## Options

| Option | Why not, or result |
|---|---|
| Nothing but a fair schedule | p99 of 2.93, 3.84 and 2.82 s |
| Signed inclusion lists in the previous height's votes | Not built. Votes would differ, so they would no longer aggregate into one small certificate |
| Several proposers for each height | Not built. Every height would wait for the slowest or a timeout |
| Evidence of omission | Impossible: nobody can prove what a proposer had received, so an honest one could be named |
| **A voter refuses a new block that omits a batch which it has held for long enough** | p99 of 1.06, 1.01 and 1.04 s |

Figures are from `zuvaro-testkit simulate-load --network local --fault censor`, 80 validators, 5,000 transfers a second, seeds 1 to 3, with
and without the rule. The rule lost 13, 4 and 5 rounds in 20 heights. A refusal ends its round at once, so each costs a few hops.

## Why it cannot stall the chain or name anyone

The rule is local and decides only a prevote for a block without a polka. Validity, catch-up and evidence do not depend on it. Only
some rounds apply it, so voters that disagree about a pool cannot refuse every proposer. [protocol.md](../docs/protocol.md) has the rule.

## A backlog

At 35,000 single signatures a second, 200 validators collapsed to 3,500. Each offered 118,000 batches a height, and spent a third of its CPU
on scanning its pool for them, on the loop that relays. A round now examines at most 128 batches of each source, the oldest of each firm in turn.
That is more than a whole block has at 15,000 batched transfers a second. At higher rates a proposer can defer the newer batches of a busy firm to the next block.

## What a review found

The first version let a firm turn the rule against an honest proposer, by filling its own share of that proposer's pool or by flooding
its signature checks, so that the proposer omitted a batch which the voters held. Both are fixed and are tests.

## What the simulator found

Six of the 2,009 timely runs in seeds 1 to 20,000 failed at `0fae7ba`.

| Seeds | Cause | Change |
|---|---|---|
| 10444, 13107, 15034 | A root dropped the batch. The retry came after 300 to 400 ms, waited 150 ms more at the next root, and could meet a second faulty one | After 280 ms without an echo, the entry node announces the key to every validator. They pull the batch, and it is overdue at once |
| 12312, 12735 | The block was due when its height began, so no offer of that height could bind it | Up to 32 KiB of a round's offers also go to the probable next proposer, and bind its block |
| 12483 | A lagging proposer ignored offers until it knew of its turn, and dropped the answer to a pull if it committed meanwhile | Every validator pulls what a validator offers. A request outlives its height by a second |

An announcement costs a message to every validator, so it has a budget of 2 MiB a second, counted over all recipients. At 200 validators
that is about 8 KiB of batches a second for each entry node; beyond it only the retry on the next tree remains. A root that echoes a batch
to its entry node and few others prevents the announcement, which helps only a faulty proposer. Making a late proposer wait for offers was
not built, because it would slow every height that is already late.

With these changes, 3 of the 5,975 timely runs in seeds 1 to 60,000 still omitted a batch. In 47050 a faulty root
echoed early to the entry node and late to the others. In 30473 and 44267 the block was due as its height began, and no offer of the
previous height bound it. Passes end with the proposal; continuing them was not built, because every validator would
then verify, in each slow height, the batches that arrived after the cut.
