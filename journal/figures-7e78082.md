# The figures of commit 7e78082

This build had protocol 2 and dissemination before ordering, but no flow control between peers and no deadlines or waiting rows.
[docs/performance.md](../docs/performance.md) has the method, and this build's wide-area figures.

## Local network

| 15,000 a second | p99 of each run, ms | Target, ms | Cores a validator |
|---|---|---|---|
| 1 s blocks | 1,107, 1,105, 1,110 | 1,110 | 0.097 to 0.100 |
| 100 ms blocks | 255, **477**, **270** | 260, **missed** | 0.32 |

The capacity runs are single runs of 30 s, on builds shortly before `7e78082`. The targets of 250,000 transfers and 35,000 signatures a second are **missed**.

| Load | Result |
|---|---|
| 150,000 a second | p99 5.0 s, from one load machine's first 6 s; then 1.2 to 1.4 s |
| 200,000 a second | p99 2.8 s; after the first 3 s, 1.25 to 1.85 s |
| 250,000 a second | 198,000 a second executed; p99 14 s |
| One signature a transfer: 20,000 and 27,000 a second | p99 1.4 and 3.3 s |
| The same, 35,000 a second | [Overload](overload.md): 14,900 a second executed, and 41% of the rows timed out |

## Faulty firms

[Scenarios](../docs/scenarios.md) with 200 validator processes on one machine with 32 cores, at 15,000 transfers a second for 120 s. Firms with 33.3% of the power
attack. One run each; the targets are a p99 of 2.0 s and a slowest transfer of 3.5 s.

| Scenario | p99, s | Slowest, s |
|---|---|---|
| `proposer-capture` | 1.37 | 1.55 |
| `transfer-censorship` | 1.75 | 2.49 |
| `invalid-votes` | 1.88 | 2.26 |
| `withholding` | **3.57** | **5.59** |
| `resource-exhaustion` | **17.0** | **20.1** |

[demotion.md](demotion.md#blocks-that-split-the-voters) explains the first miss. The second attack adds five failing rows for each honest one, which
saturated the machine; honest firms with 15% of the power were passed over, and the run failed when its disk was full.

Beside each of 42 kinds of noisy caller on the same node, a quiet firm's p99 was 1.0 to 1.7 s in runs of 6 s on a busy machine, and 3.05 s in one of two runs with
130 s of full batches. The target of 1.3 s is **missed** by some. [api-shares.md](api-shares.md) has every run.

## Recovery

| Case | Result |
|---|---|
| A wiped validator votes again; global network, under load | 3.3, 5.0, 3.6 s (target 30 s) |
| The same on an idle chain of 3,650 epochs, on loopback (one run) | 18 s |
| A restarted or wiped validator votes again; regional network, two recorded fault runs | At most 8.8 s (target 10 s) and 9.1 s |
| Clients see a commit after a power loss on all machines; the same runs | 7.6 and 5.5 s (target 5 s, **missed**) |
| Clients see a commit after a partition without a quorum heals; the same runs | 2.0 and 5.3 s (target 5 s, **missed**) |
| A node finds a fork; 200 validators on one machine with the global delays, 500 transfers a second | Within 0.4 s, and in a block within 1 height |

[fault-runs.md](fault-runs.md) describes the recorded runs. A restart applies the stored results of the blocks since its
last snapshot: under load a quarter of `consensus.snapshot_interval`, and up to all of it on a slow disk.
