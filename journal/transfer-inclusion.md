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
