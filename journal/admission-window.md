# One window for each firm, at the entry node

## Problem

Under overload the chain did far less than it could. 16 validators on 4 cores settled 3,000 transfers a second with one signature each;
offered 4,500 they settled 2,104, and offered 15,000 they settled 780, while a quiet firm's p99 was 18.7 s. Entry nodes verified, looked up and
attested everything, and only the mempool behind them refused. A prototype showed that a window cures this if it stands before the first
expensive step and commits free it. It polled, never refused, believed the firm that a batch names, and had sizes that suited one machine.

## Where the checks stand

A batch's firm is a claim until its signature is verified, and excess must be refused before that check. These options were compared by reasoning.

| Option | Result |
|---|---|
| Queue unverified batches by the claimed firm | A forger fills another firm's queue |
| Require a credential | A wrong clock would stop payments, and anonymous JSON callers would break |
| A window for each connection until verified | Many connections each take a whole window |
| **Refuse before the check if the firm's queue is full; otherwise reserve for the connection, verify, and then queue** | Chosen. The gate holds only verified batches, once for each id. A check is wasted only if the queue fills or shrinks meanwhile |

## The size

The rules of this section were [replaced](credit-and-pacing.md#the-window).

Blocks show every firm's rate and entry nodes, so a node needs no messages to share the capacity. Its window is the **busiest** firm's work in
a height, plus a headroom. A window from each firm's own rate would keep whatever unfairness it started with, and throttle a quiet firm when
heights are slow for everyone. The headroom starts at what 100,000 rows a second need.

The model in `internal/node/admission` runs the real gates against a network with a fixed capacity. One change at a time, from the first version
(1.5 heights of the busiest firm's work; each late commit divides the headroom by 8):

| Variant | p99 of a cold start at 100,000/s (1.09 s without a gate) | Longest time in the network at 5 times capacity: one client; one firm at 16 nodes |
|---|---|---|
| First version | 1.09 s | 2 s; 2 s |
| The prototype's initial work of 8,000 | 6.16 s | 2 s; 2 s |
| A headroom that never shrinks | 1.09 s | 12 s; 35 s |
| A whole window at each entry node | 1.09 s | 2 s; 25 s |

The price of the large start is one backlog: a sudden overload admits about 10 s of work before the first late commits.

## Wrong guesses

**A window of 1.5 heights is harmless to a quiet firm.** It is not if the proposer puts all of it in one block: the quiet firm waits for the
running height and then for its own. Real processes, 25,000 transfers a second with one signature each, one run each, on a noisy machine:

| Window, in heights | A commit is late if | Goodput | Quiet p99, s |
|---|---|---|---|
| 1.5 | Work is older than 1.5 heights | 11,638 | 3.40 |
| 1.2 | The same | 12,675 | 3.26 |
| 1.0 | The same | 13,519 | 2.81 |
| 1.0 | That, or the height took 10% longer | 12,717 | 2.50 |
| 1.2 | The same | 15,271 | 2.26 |
| 1.2, with the final headroom rule | The same | 15,630 | 2.98 |
| The same, with the proposer's block budget | The same | 15,189 | **1.92** |

With 50 rows a signature the last two rows were 92,136 and 4.79 s, and 87,565 and 2.43 s. So the window restores the goodput, and the block budget the quiet firm's latency.

**A stretched height means overload.** Faulty proposers stretch heights too, and a headroom that has fallen to a few hundred rows takes nine timely
commits to return. In the model, at a twentieth of the capacity, with 30% of the turns a second late, a window of 1.1 heights raised the p99 from 2.1 s to as much as 14 s.
Now one late commit only halves the headroom, and it never falls below a fifth of the busiest firm's work. The p99 that the gate adds, over 12 seeds:

| 30% of the turns are | First version: median; worst | Final |
|---|---|---|
| Empty | 0; 3.0 s | 0; 0 |
| 0.5 s late | 0; 0 | 0; 0 |
| 1 s late | 1.0 s; 5.0 s | **0.4 s; 6.7 s** |

The last row is not solved, and the test covers only the first two. The model demotes no proposer. A rate over 8 blocks in place of 4 gave 0.3 s and 3.9 s,
and was not tried on real processes. The node's own check time would tell a slow proposer from a full block, and is the next thing to try.

**A connection may hold as much of the queue as stays free.** That rule shares other buffers well. Here a commit empties the queue, the first
client to resend takes half, the next a quarter, and 34 of 48 clients of one firm got nothing in the model. The second window of the queue is now split equally.

## Reads and reruns

Status calls shared the payment lane, and so did reruns, which look like payments until their lookup ends. Status calls now have a lane, and a
call whose rows all turn out to be old moves to the read lane, which is charged its time. While commits are late, those lanes worked a fifth of the time, and now [share one budget](overload-on-real-processes.md#a-flood-took-a-quarter-of-the-goodput).

## Results, and what is still missed

16 validators on 4 cores, one run each. "Raw" callers, as in all process runs above, ignore the window, never resend, and use their firms' own validators.
Their rows name no real credit account and were not checked against a model, so their goodput is not comparable with the SDK's. The SDK runs use one client for all firms, and passed the model check.

| Callers | Rows a signature | Offered a second | Goodput | Quiet p99, s |
|---|---|---|---|---|
| Raw, 0.4.0 | 1; 50 | 15,000; 150,000 | 780; 33,600 | 18.7; 8.9 |
| Raw | 1; 50 | 28,000; 300,000 | 15,189; 87,565 | 1.92; 2.43 |
| SDK, twice the capacity of a 12 s run | 1; 50 | 16,000; 64,000 | 7,668 (96% of that capacity); 28,600 (89%) and 27,134 (85%) | Not measured |
| Raw, without and with a flood of reads ¹ | 1 | 28,000 | 7,433; 6,129 | 1.94; 2.27 |
| SDK, one firm sends 97% ¹ | 1 | 40,000 | **1,719** | **10.4** |
| SDK, one firm sends 90% ¹ | 50 | 56,000 | **10,178** | **6.0** |

¹ Other work gave the machine a load average of 70 to 95, which halved the raw goodput.

The last two rows missed the targets because of [false alarms in the SDK](false-alarms-in-overload.md), which has the later figures.
In runs that probed it, the p99 after the load was 1.0 s.
