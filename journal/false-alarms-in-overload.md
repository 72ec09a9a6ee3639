# False alarms turned an overload into a collapse

## Problem

The [admission window](admission-window.md) held for raw callers, but not for the SDK. With 16 validators on 4 cores, one row a signature, and one firm sending 97%
of 40,000 a second, raw callers settled 15,000 a second. The SDK settled 1,700 to 2,200, and a quiet firm's p99 was up to 10 s.

## How the cause was found

Profiles showed only that every node was busy with attestations and small calls. A temporary trace in the client counted, for each second and separately for the heavy
firm, where batches went and why they were sent again. It showed four loops:

1. **Silence.** A node that shares a core answers after 100 to 700 ms at times. The hedge delay followed the mean of the last 16 answers, which was 25 ms of history.
   So nodes were taken for down many times a second, and their batches went to other firms. Each then needed a check and an attestation, and the firm's window was split among the nodes.
2. **Overtaking.** In a busy network blocks reorder batches. A quiet firm took that for withholding, and avoided its own node for 30 s. After 5 s no firm used its own node.
3. **The linger.** It ended once all firms together had 1,024 batches, so the heavy firm ended it 40 times a second. The quiet firms made 700 requests and 700 checks a second for 1,200 rows.
4. **The cold backlog.** When all firms overload, the first windows admit many seconds of work. Those batches were late, so they counted as withheld, and step 2 followed.

The suspects had been the spreading over foreign nodes, the cold window and the resends. All three were parts of this, but sending to the own node, alone, only doubled the goodput.

## Changes

One run each, in this order. Other work kept the machine at a load of 25 to 78, and changed its speed by up to a third.

| Change | Goodput a second | Quiet firms' p99, s |
|---|---|---|
| None | 2,200 | From 3.5 |
| Requests of one firm, to its own node, which keeps a refused batch while it delivers receipts | 4,300 | From 2.6 |
| A late answer raises that node's silence limit, with a half-life of 4 s | About 6,000 | From 2.0 |
| The failover waits in proportion to the work at stake; no overtaking at an own node; a linger for each firm | 11,000 | 1.5 to 2.3 |
| **An own node that delivers receipts keeps its backlog**, with faster signature checks from other work | **15,000** | **1.8 to 2.5** |

With 50 rows a signature, and one firm sending 90% of 180,000 a second, the goodput was 67,800 and the quiet firms' p99 1.9 to 2.1 s; it had been 10,178 and 6.0 s.
When all firms together offered 160,000 a second, the last change lowered a validator's CPU for a settled row from 4.6 µs to 3.1 and 3.4. Below capacity it is 3.8.

The first two of the new rules replace the memory of false alarms, the state "stopped", and the shared requests with their wait for slow firms.

## Goodput when all firms overload

16 validators on 4 cores, one client, 30 s, one run each, at a load average of 40 to 60, with the budget's fix below. Capacity is the highest rate, in steps of 25%, at which a cold run of 12 s
has a p99 of at most 3 s. Larger batches of checks make an overloaded chain cheaper, so the goodput can exceed that.

| Rows a signature | Capacity | Goodput at twice that | At five times | Most resident memory |
|---|---|---|---|---|
| 1 | 11,250 | 16,634 (148%) | 17,403 (155%) | 415 MB |
| 50 | 70,000 | 67,631 (97%) | 75,898 (108%) | 590 MB |

The first four seconds still settle a third to a half of the later rate with 50 rows, because the cold windows admit a backlog that the nodes check first. Before the budget's fix,
the smallest firm then had a p99 of 3.6 to 5.3 s. The flood of reads and the fivefold step were not run again on real processes.

## What did not help

| Try | Result |
|---|---|
| A client window of 1.75 or 2 times the node's, in place of 1.25 | No difference beyond the noise in four pairs; the cores were full either way |
| A linger of at least the nodes' mean response time | Kept, since it only acts on starved nodes, but one pair of runs showed no gain |

## Slow first seconds

Below capacity, the first blocks of a run held 900, 2,900 and 9,000 rows while the cores were idle, and the p99 was 3.9 and 4.2 s. That was not the SDK. A proposer
extrapolated its [budget](data-path-flow-control.md) from a small block whose time was mostly fixed cost. Discounting light heights gave 2.7 and 2.4 s.

The node's window had a similar lag: it followed the mean of four blocks. It now lets the latest block's work double. In the model, a step from 80,000 to 400,000 rows
a second delays the slowest batch by 1.52 s in place of 2.02 s.

## The price

A node that was slow a moment ago keeps its batches for up to 2 s longer when it then fails, and a firm with 25,000 units of pending work waits a further 250 ms.
An own node that passes on some batches can hold the others until its call times out.
