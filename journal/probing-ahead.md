# Probing the coming proposers

[failure-tail.md](failure-tail.md) has the present rules.

## Problem

When one of four distant sites was silently cut off, the cluster's p99 was 4.2 s. A link to a vanished peer closes only 4 s after data
was sent on it, and most links are idle. So each vanished proposer cost a whole timeout, 1.9 to 2.5 s in rounds 1 and 2, and often two in a row.

## Options

| Option | Result |
|---|---|
| Heartbeats on every link | Not built: 200 messages a second for each validator, against 19 a height |
| Shorter timeouts in rounds 1 and 2 | Not built: they hold the waits for locks and for a polka's block |
| After a lost round, probe the proposers of this height's strict rounds and of the next height | Second row below |
| Also probe a silent proposer near the due time if distance makes that worthwhile, and its successors once its answer is overdue | Third row, chosen |

Simulated global network, 48 validators with firms spread over the sites, 30 s, 8 seeds. The site of a coming proposer is cut off.

| Version | p99 of each seed, s | Slowest, s |
|---|---|---|
| Before | 6.24, 3.84, 3.74, 6.42, 3.72, 3.54, 3.70, 3.57 | 6.73 |
| Probing ahead | 3.44, 1.47, 1.48, 3.56, 1.59, 3.20, 1.57, 1.51 | 3.77 |
| Both | 2.57, 1.64, 1.48, 3.44, 1.50, 2.02, 1.47, 1.61 | 3.90 |

The remaining wait is the first vanished proposer, which nothing predicts. A chain that loses no round sends no probe ahead.
The second step at first gained nothing, because the probe ahead used up the round's only probe of its own proposer.
