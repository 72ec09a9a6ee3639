# A firm whose own nodes are short of CPU

## Problem

On the reference cluster the hosts took 30 to 60% of about six machines' CPU. Their validators fell 5 to 20 heights behind, and a firm with such a machine kept its rows there for 10 to 16 s.
The SDK knew only *up* and *down*. A lagging node was down until it reached one earlier height, and then up again, and a busy firm left only a node that had been down for 2.5 s on end.

## Design

The client keeps two peaks for each node, which halve in 4 s. The **lag** is how long a probe finds the node below the verified height. The **queue delay** is what the node reports in
`processing_time_ms`, less 300 ms. A node that queues batches behind under half the window of most others counts as delayed too. No single node can make another seem slow.

| Delay | The client |
|---|---|
| From 100 ms | Prefers the firm's other nodes, if they suffice. For a lag, it asks another firm's node for the receipts, and signs the height that the own node has committed |
| From 200 ms | Sends new batches to other firms' nodes. For a lag, a batch that has missed a block follows, once. Reference checks leave too if their answers are slow |

An overloaded firm stays at own nodes that lag by under 1 s, because [moves cost goodput on slow links](credit-and-pacing.md#the-entry-nodes-uplink). A steady lag no longer marks a node down. A firm without usable own nodes keeps the same two nodes of different operators, and one more for
each 65,536 of work, at any site. A lower checked height is as safe as the latest one, because the reference window covers the rest; it is never below a saved block.

## Measurements

Ten validators of eight firms at four emulated sites 40 ms apart, on six cores without AVX-512, and the load on two more. The first firm has three validators. Other programs shared the cores, at load averages of 40 to 85.
Both clients used the same new nodes, and alternated. Every run passed the model check. The rule on small windows came later.

| Run | Before | Now |
|---|---|---|
| 60,000/s; the first firm's core has three busy loops. Its p99, s | 2.7; 5.2; 7.0 | 2.1; 3.1; 2.2 |
| The same; rows that were sent to a further node | 73,007; 169,542; 92,878 | 37,250; 4,732; 41,133 |
| That firm alone offers 160,000/s, on one core with a busy loop. Rows a second | 80,670; 80,325; 85,284 | 149,020; 122,993; 135,911 |
| It offers 55,000 signatures/s, on one core | 17,043; 16,542; 15,088 | 22,946; 28,210; 25,352 |
| The same, but all validators share the six cores, and are saturated | 33,589; 33,130; 34,098 | **31,980; 30,501; 29,727** |
| 40 validators on those six cores at 15,000/s, ten killed. p99, s | 9.7; 13.5; 13.1 | 10.5; 10.8; 13.9 |

So moving costs about 9% when no node has spare CPU: it adds checks and attestations, and the new nodes soon seem slow too. The last row only shows saturated cores; an earlier pair on quieter ones had 4.1 and 2.5 s.

Each change by itself, one run each unless stated:

| Change | Gain |
|---|---|
| Lag from probes | The first run above: 3.1 to 2.5 s |
| Leaving at 200 ms, not 500 | With two busy loops: 2.3, 2.3 and 2.1 s against 1.9, 2.7 and 3.0 |
| The reported queue delay | 82,678 to 121,084 rows a second; 16,357 to 29,897 signatures |
| Checks leave slow own nodes | 121,084 to 139,936 rows a second. With signatures the run was slower, at 24,405 |
| Distant operators for a large firm | With its own nodes paused, 50,000 to about 250,000 rows a second while it had a backlog. An attester serves each other firm 50,000 references a second |
| The same few foreign nodes | Not timed. Before, ten firms had spread over 148 nodes of the cluster, each with small bundles and its own attestations |
| Probes go on beside a slow node | 10 to about 95 probes a second. Its unanswered bytes had read as a slow uplink |
| The rule on small windows | Not timed. On the cluster one firm's last prompt node refused 33,000 batches a second behind a window of about 50,000, while the others had 463,000 |
| An entry node finds a committed batch without an error, and a ticket without a lookup | Not timed; about 1 µs of its 12 for a batch, by the profile |

## Wrong guesses

- **That an entry node without spare CPU lags.** It commits in time, because it has verified the signatures before, and its queue of requests throttles the firm. On the cluster its machine was 2% idle and a first answer
  took 0.9 s, while the chain was a third idle. The client cannot tell that queue from a slow uplink, so the node reports it.
- **That one goroutine or connection limits a firm.** Submitting takes 1 µs a row, and the SDK 3 to 5 µs a row or 30 µs a signature in all.
- **That more signed work in the node's queue fills the gap after a block.** With 1.75 windows instead of 1.25, the rate was 30,258 and 32,938 against 30,928 and 31,277, and refusals rose 2.5-fold.
- **That one slow answer shows a slow link.** After a pause of all nodes it raised the allowance to 8 s. The answers that end a pause are now no sample.

## The load generator

It parses a workload on all cores, and writes to its results before the clock starts: their first page faults had cost 14 s of CPU on the path of the receipts. Without an own node, `GetAccounts` has a quorum name a current height
once, and then takes one proof of each account instead of a quorum's copies. On the cluster, reading four million rows took 21 s and five million now take 4 s; a million balances took 15 s and now 2 s, or 6 s with ten firms' nodes killed.

## What remains

When the clients' site is killed at 60,000 a second, the p99 on the cluster was 3.2 s. Rounds were lost to dead proposers, and blocks had three to five times their usual work.
By estimate, 85% of the further attestations are for co-signed groups: the format puts each in a bundle of its own, with up to 14 attestations for each firm that has no node. Several groups in one bundle would save about half. That changes the protocol, and was not built.
