# Pairs of validators that cannot connect

**Problem.** With 10% of the pairs broken, the simulated p99 of 40 validators rose from 1.01 to 2.2 s on the local network, and some rounds were lost.
The aim is at most 20%, and no lost round.

| Cause | Change | Rejected |
|---|---|---|
| An entry node hears of a root only over a link, so it sent some batches to no root of a site | It infers the missing root, and also sends to a tree whose roots it knows | Roots or neighbours forward for it: a faulty entry node could then get honest ones throttled for duplicates |
| The echo time included the timeouts of retried batches, and the timeout was three echo times | Only first attempts are timed | |
| A validator without a link to the proposer timed out at once. A fifth of the power did, and the others added the peers that they could not reach, and gave up | A validator whose confirm the chain lists while it is unlinked counts as running | Never timing out early: a dead proposer would cost a whole timeout |
| Those early timeouts had also made collectors forward the proposal. Without them, the global p99 was 1.79, 1.61 and 1.60 s | The validator asks its collectors for the proposal | |
| Only the fastest collector published a confirm certificate | Each first collector publishes it, however it got it | |

`zuvaro-testkit simulate-load --rate 1000 --batch-size 10 --duration 20s --broken-pairs 0.1 --seed N`, p99 in seconds:

| Network | No broken pair, seed 1 | Before, seed 1 (30 s) | After, seeds 1 to 3 |
|---|---|---|---|
| Local | 1.01 | 2.20 | 1.08, 1.04, 1.05 |
| Regional | 1.09 | Not measured | 1.29, 1.21, 1.18 |
| Global | 1.28 | 1.92 | **1.65**, 1.53, 1.43 |

No round was lost. One global seed misses the aim. In it 2% of the batches waited over 1.1 s for a proposal, probably because the second copy
waits 150 ms at its root.
