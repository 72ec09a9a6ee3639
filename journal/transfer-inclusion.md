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

## Closing those gaps

A variant of the timely runs always has audited batches, and in 60% of the runs a censor with slow relays. It finds about twenty times as many failures a run.

| Build | Failing runs | Cause of most |
|---|---|---|
| Before | 8 of 3,000 | A relay delivers a batch to its entry node alone |
| A batch is announced if it is in no slice, whether or not it has echoed | 5 of 5,000 | An early proposal whose parts come late; no passes after a proposal |
| A block is judged when it is complete, and passes last until the round ends; [objections](demotion.md#blocks-that-split-the-voters) | 1 of 3,000 | Pulls went round two parents that both waited |
| A root of any tree pulls from the proposer; a cut follows the parent's certificate, not its proposal | 1 of 8,000 | Validators' timers differed by the parent's arrival |
| Announcements pause during the votes on every block (for the highest rates) | 5 of 8,000 | An early proposal switched them off |
| They pause only for a block of over 2 MiB; a distant validator objects earlier | 1 of 9,000 | See below |
| Tried: offers start at once after a parent from the future, and only those that were sent bind | 29 of 12,000 | No offer binds a block that is proposed at once. Reverted |

What remains needs three things at once: a parent from the future that reaches the next proposer and the voters at different times, so that an honest block is early;
a faulty entry node that shows a batch to the voters alone; and abstention. An early block is judged by what could have been offered, so the honest proposer is then
refused. Offering throughout the interval would close that, but scans the pool ten times a height.

**Large blocks.** At 150,000 transfers a second, 166 of 200 validators refused an honest proposer on a slow machine, and the backlog took 10 s to drain. A large block is
now refused only if a firm has less in it than it omits.
