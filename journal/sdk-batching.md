# How long the SDK lingers, and when it hedges

## Problem

Each linger period costs a reference check and a signature for every active firm, and every validator
verifies every signature. A long linger saves that work. But it adds to the p99, which belongs to the rows
that just miss a block.

## Options

A row's latency depends only on which block it reaches, so waiting is free except just before a block's
deadline. The adaptive policy learns the deadline from receipts: the start of the last job (the rows of one linger period) that each
block included, relative to the block's time. That needs no synchronized clock and no estimate of the
network delay. It then waits half of the distance to the nearest deadline, between 5 and 200 ms.
[Later changes](#fewer-small-jobs) lengthened the waits around a deadline, and [two rules](#two-rules-instead-of-six) remain today.

16 validators of 16 firms, 15,000 transfers a second for 15 s, at most 50 a signature, 1 s blocks, on a
32-core machine that other work kept at a load of 20 to 33. Three alternating runs of
`zuvaro bench run --linger L --max-linger M`:

| Linger | p99 (ms) | Transfers a signature | Reference checks | Validator CPU (s) | Client CPU (s) |
|---|---|---|---|---|---|
| Constant 5 ms | 1,051, 1,120, 1,079 | 6.2 to 6.9 | 31,000 to 35,000 | 75 to 79 | 22 |
| Constant 100 ms | 1,147, 1,141, 1,132 | 32 | 2,400 | 29 to 31 | 5 |
| **Adaptive** | **1,041, 1,073, 1,059** | 24 to 25 | 4,900 | 32 to 36 | 7 to 8 |

The adaptive policy has the latency of the short linger at under half of its validator CPU. An earlier set
of single runs, at a load of 47 to 70, gave 1,716, 1,117 and 1,098 ms. `Options.MaxLinger` equal to
`Options.Linger` selects a constant linger.

The first version fell back to 5 ms whenever it had no prediction: at start, and when the chain fell
behind. It therefore sent its most signatures exactly when validators could least afford them. A busy
client now waits 1 ms for each unfinished job instead. With that change, and with predictions starting
one block earlier, the same workload went from 19 to 24 transfers a signature.

## Hedging

An entry node says nothing between admitting a batch and its receipt, so silence on the stream means
nothing. Sending every batch to two nodes would double the entry work all the time, and was not built.
Instead the client probes its [entry nodes](sdk-distance.md), then always 8, every 100 ms. The probes also expose a node that is
cut off, as soon as another shows a higher commit.

The same workload, with two validators failed after 6.7 s. One was the only own node of the largest firm.
One run each:

| Fault | p99 | Slowest | Resent requests |
|---|---|---|---|
| None (the three runs above) | 1,041 to 1,073 ms | 1,077 to 1,110 ms | 0 |
| Killed | 1,048 ms | 1,083 ms | 2 |
| Paused | 1,084 ms | 1,249 ms | 3 |

## Throughput of one client

One process with the keys of 40 firms, 8 s of load, one run each, at a machine load of about 40. Every row
got a verified receipt.

| Offered | Validators | p99 | Client CPU (s) |
|---|---|---|---|
| 300,000 a second, at most 50 a signature | 4 | 1.87 s | 24 |
| 30,000 a second, one a signature | 4 | 1.23 s | 17 |
| 300,000 a second (before the backlog rule) | 40 | 11.4 s | 40 |
| 30,000 a second, one a signature (the same) | 40 | 4.4 s | 29 |

With 40 validators the machine was saturated: they used 382 and 240 CPU seconds.

## After an outage

In a fault run, clients saw no new height for 36.9 s after all validators had returned. It reproduces with 80 validators of 40
firms and TLS on one shared machine, `bench run` at 15,000 transfers a second confined to two cores, and all validators killed for
25 s. One run each:

| Client | After the restart |
|---|---|
| Before | 12,542 of about 580,000 waiting rows were answered when the run was stopped, about 50 s later |
| Now | The first receipts within a second of the first commit, and all rows after 16 s |
| The same with a window of 12 heights, on a less busy machine | Normal latency after 10 s |

The validators' CPU then limits the drain; the client averaged 0.5 to 0.65 cores. The first four causes below were fixed together, and not
measured apart.

| Cause | Fix |
|---|---|
| Each of hundreds of waiting jobs retried a check for each firm, every second, against every trusted node | One queue for each firm. While it fails, one call is retried, on the nodes that list the firm and three others |
| net/http dialed, and finished a TLS handshake, for every request without a connection | Two connections a node |
| After a crash the index lacked up to 256 heights and filled them downwards. Its answers were rejected until the end, and each marked the node down | See [the index](reference-index.md#other-choices). A gap no longer marks a node down |
| A backlog sent at once exceeded the hedge delay, and was sent again | A limit on unanswered submissions: first 32, now 256 |
| The client allowed two blocks a batch, but a node sends one for each duplicate's first use. Every node was penalized for a correct answer, and the rows waited for the window's end | The limit counts rows, and the client asks for no such proofs |
| Stalls during the outage raised the wait for the next node to 64 s and 96 heights | At most 4 s; only blocks without the batch raise the wait in heights |
| Every `GetReceipts` went to one node, which decoded the same large blocks again and again | The height selects the node. With the recorder, all rows were answered 30 s after the restart, instead of not within 74 s |

The recorder's repeats exposed the last three; `bench run` sends none.

## Resends under overload

A node that is busy for longer than the hedge delay looks silent or lagging, and its batches were sent again. On real machines at
150,000 a second the client submitted every batch twice on average. Resends that no error caused now have a budget.

20 validators, five on each pair of cores, at 90,000 a second for 15 s. The two runs of a row ran side by side on a shared machine:

| With the budget: limit of unanswered submissions | Resends / first submissions | p99, ms | Without: limit | Resends / first submissions | p99, ms |
|---|---|---|---|---|---|
| 256 | 200 / 1,645 | 1,447 | 32 | 938 / 1,942 | 1,617 |
| 256 | 441 / 2,107 | 2,243 | 32 | 1,886 / 2,568 | 2,745 |
| 32 | 395 / 2,003 | 1,928 | 256 | 3,290 / 2,445 | 4,309 |

The limit of 32 was itself a queue: at 129,000 a second, beyond the capacity of that setup, a request waited 610 ms for it on average.

The cost: a fault that comes while the budget is empty is noticed after about 1 s, or 2 s for a node that is cut off, instead of 0.1 s. That
exemption for stopped nodes was added after these runs. A hedge delay that grows with false alarms was not tried, because it would
also tolerate a single slow node.

## Fewer small jobs

With 40 firms, even a job of 5 ms costs about 25 reference checks and signatures, and by counting, 11 of an interval's 18 jobs came just after
the deadline. Now the wait after a deadline is twice the time since it, instead of half. It is also at least half of the median prediction
error, because a shorter job cannot be aimed at a block anyway.

8 validators, 40 firms, 15,000 transfers a second for 20 s. The two clusters of a pair ran at once on the same four cores:

| | Before | After |
|---|---|---|
| Transfers a signature | 17.6, 16.8, 19.4 | 21.1, 19.4, 20.8 |
| Validator CPU (s) | 23.6, 19.7, 24.0 | 20.8, 18.3, 22.6 |
| Client CPU (s) | 8.5, 7.0, 8.4 | 7.1, 6.1, 7.7 |
| p99 (ms) | 1,381, 1,170, 1,437 | 1,390, 1,149, 1,411 |

A busy client also lingers once receipts take 200 ms longer than at their best: for half of the further delay, up to `MaxLinger`. That rule was
not measured by itself. A fixed threshold of 400 ms failed in the test of the policy: a distant client of an idle chain lost 197 ms.

**Roofline.** At a cap of 50 the benchmark allows about 38 transfers a signature, because 1% of its rows are in groups of about three rows and two
signatures. Jobs of at most 8,192 rows leave a partial batch for each of 40 firms, which makes it 35. Larger jobs were not tried.

## Two rules instead of six

The linger had grown six rules: the deadline; a floor from its prediction error; 1 ms a job without a prediction; half of a late receipt's
delay; a rule for more than 256 jobs; and one for the admission window's queue and slow responses. The last five all say "wait longer when
behind". One replaces them: a busy client waits at least 1 ms for each unfinished job. With a latency of L ms that settles at the square root of L.

The deadline was the start of the last job that a block included. In a client of several firms that is the nearest firm's deadline, and the
distant firms, which set the p99, lingered up to 100 ms across theirs. Now it is the start of the first job that missed the block, the earliest 1% of the rows aside.

The two sides of each pair ran at once, on a machine that other work kept at a load of 50 to 200. Every run passed the model check.

| Workload | Figure | Six rules | Two rules |
|---|---|---|---|
| Global emulation, 12 validators, 2,000/s | p99, ms | 1,791, 1,787, 1,772 | 1,731, 1,683, 1,702 |
| | Transfers a signature | 12.9, 12.5, 12.2 | 11.5, 11.6, 11.2 |
| Local, 8 validators, 40 firms, 15,000/s | p99, ms | 1,124, 1,247, 1,200 | 1,135, 1,214, 1,230 |
| | Transfers a signature | 19.6, 21.0, 20.6 | 18.9, 19.9, 20.2 |
| One validator, a burst of 150,000/s for 5 s | p99, s | 14.4, 11.7, 11.1 | 15.4, 11.3, 11.5 |
| Four validators, a burst of 200,000/s for 5 s | p99, s | 43.5, 38.4, 53.4 | 42.3, 40.3, 42.4 |

The bursts ran on three shared cores, before the new deadline and the new data path. The cost is 2 to 12% more signatures.

The limiters were removed one at a time in the same way:

| Limiter | p99 with / without, s | Kept |
|---|---|---|
| 256 unanswered submissions | Burst: 38.7 / 45.9, 48.8 / 48.1. One signature a transfer: 18.2 / 20.8, 17.3 / 17.2, 16.9 / 18.0 | Yes: better in three pairs, and within 2% in two |
| Resend budget | 12 validators far beyond saturation: 26.0 / 20.2, 19.7 / 20.5, 30.8 / 25.4 | Yes, for its [gain near saturation](#resends-under-overload), which these runs did not repeat. It did not help here |
| Admission window, and its exemption for small firms | [Measured before](saturation-scheduling.md#a-backlog-that-sustained-itself) | Yes |
| One queue for a firm's checks | [Measured before](#after-an-outage) | Yes |
