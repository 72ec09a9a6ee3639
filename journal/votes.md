# Vote collection and the signature format

**Problem.** All-to-all voting among 200 validators is about 40,000 messages a step. With one pairing check a vote,
verification starves the validators and rounds time out.

Single runs of 15 s at 15,000 transfers/s, 200 validators on 40 virtual machines of 4 cores. Counts are for one validator
and one height.

| Design | Consensus messages received | BLS checks | Cores | Confirmed after | p99 | Rounds lost a height |
|---|---|---|---|---|---|---|
| All-to-all, every vote verified (commit `7175f9f`, `collector_count=200`) | 785 | 482 | 0.571 | 1,798 ms | 4,706 ms | 0.20 |
| All-to-all, only the sum verified (`collector_count=200`) | 747 | 24 | 0.191 | 212 ms | 1,322 ms | 0 |
| 3 collectors (chosen) | 18 | 5 | 0.101 | 89 ms | 1,145 ms | 0 |
| 2 collectors | | | 0.100 | 96 ms | 1,133 ms | 0 |

The first row reproduces the failure: blocks came every 1.8 s. It ran on another allocation of machines than the others.
Verifying only the sum removes most of the cost, and collectors remove the rest. Two collectors are no faster than three,
and with a tenth of the validators dead both fail ten times as often.

**A tree at 1,000 validators** was not built. With three flat collectors a vote step takes about 50 ms instead of 17 ms, and
the p99 is 1.28 s; a tree would add a hop and a class of failures to save at most 100 ms.

**Signature format.** Unit costs on one core, measured before this code existed:

| | G1, uncompressed | G1, compressed | G2, compressed |
|---|---|---|---|
| Bytes | 96 | 48 | 96 |
| Sign | 0.22 ms | 0.22 ms | 0.58 ms |
| Aggregate 200 votes | 0.22 ms | 3.9 ms | 7.2 ms |
| Verify a certificate | 1.5 ms | 1.5 ms | 1.7 ms |

Aggregation is on the critical path three times a height, so every signature is uncompressed G1. A certificate of 200
validators is 207 bytes. The other formats were not built into the node.
