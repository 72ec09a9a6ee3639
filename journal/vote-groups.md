# Sets of more than 256 validators

**Problem.** 1,000 validators had a p99 of 1.28 s on 200 machines, and collapsed on 999 machines of one core. A UDP probe that does not use
Zuvaro, on 260 such machines, shows what that network does to a pair that has been silent for 30 s. It lost no packet.

| Round trips, ms | Idle path: median; slowest | In use: median; slowest |
|---|---|---|
| One pair | 32; 47 | 2; 6 |
| One machine to 259 | 255; 521 | 10; 20 |
| 259 to one machine | 240; 590 | 6; 22 |

So a machine sets up about 500 paths a second. Each height made about seven new validators exchange messages with all others: the proposer,
three collectors of votes, those of the confirms, and the next reporter of presence. With 1,000 machines each needs 2 s.

## Options

| Option | Result |
|---|---|
| Keep every link in use, or open the next heights' links ahead | Not built. A collector would still handle 2,000 messages a step on one core, and a validator would use hundreds of links |
| Fixed flat collectors | Not built, for the same 2,000 messages, and three faulty ones would delay every height |
| One rotating sub-collector for each group | [Built earlier](votes.md#aggregation-tree): a silent one took its group out of the step |
| Votes up the relay trees | Not built: nodes do not agree on those trees, so sums could overlap, and each level would wait |
| **Fixed groups with three aggregators each, and collectors that take turns within a committee of 12** | Chosen |

The groups add a hop to each step and ignore distance, so sets of up to 256 keep the flat collectors. The direct paths remain for the second
retry of a vote and for the proposals of round 3 on, so liveness needs no honest aggregator.

## Gains

`zuvaro-testkit simulate-load --validators 1000 --network local --rate 200 --batch-size 1 --warm-up 4s --tunnels`, one run each.
It charges a machine 0.15 ms for a message and 3 ms for an idle path; those were guessed before the probe.

| Design | p50; p99 | Heights in 10 s | Lost rounds | Links that a validator used |
|---|---|---|---|---|
| Flat collectors, without `--tunnels` (300 batches a second) | 0.52; 1.01 s | 10 | 0 | 143 |
| Flat collectors | 4.6; 8.2 s | 2 | 5 | 265 |
| Groups | 0.66; 1.13 s | 10 | 0 | 16 |

**Wrong guess: that is enough.** The simulator charges nothing for execution, so no proposer was ever late. With 1,000 real validators on 260
one-core machines the empty chain ran at 1 s a block, and collapsed in the first second of 15,000 transfers a second: 93% of the rows stayed unknown.
The counters showed these messages for each validator and height, which took 6 s:

| Traffic | Count | Change above 256 validators |
|---|---|---|
| Batches offered to the proposer by the inclusion rule | 1,093 | The rule, its objections and announcements are off. A censoring proposer delays a batch for its own turns |
| Pull requests, from the third attempt to the proposer | 115 | Only roots ask the proposer in the first six attempts, and others wait 150 ms |
| Health probes, which each stalled node sent to all for its log and its metrics | 2,613 | Only `zuvaro status` probes |
| Lost rounds | 3.4 | Timeouts are three times as long, and a parent has 1 s more |

These changes were measured together. With roots that relay 400 ms late, 260 simulated validators went from a p99 of 3.6 s and 117 links each to
1.8 s and 22. On the 260 machines, with four validators on each core, a run of 4,000 transfers a second for 20 s and then 15,000 for 25 s lost no round,
and every answer was right. Its p99 was 2.36 s: each second's was 1.3 to 1.9 s at the lower rate, and 1.4 to 3.2 s at the higher.

Keeping the inclusion rule would need its offers and objections summed by the groups too. That was not built.

With all changes, 300 simulated validators (`--rate 50`, one run each) lost no round, and used 18 to 30 links each:

| Case | p99 |
|---|---|
| 10% of the pairs cannot connect | 1.10 s |
| Global network | 1.37 s |
| 30% of the power relays no block data | 2.12 s |
| 30% proposes empty blocks | **2.93 s**, the price of having no inclusion rule |

8,000 seeds of random faults, with groups forced on sets of 4 to 7, broke no promise. Their adversary forges no sums; unit tests do.

## The result

At `5e8119c`, 1,000 validators ran on 880 one-core machines of the local network, so 120 machines had two. The budget did not allow 999 machines. One workload of 15,000
transfers a second for 60 s, with a million accounts, ran three times on one chain. No round was lost, no row was unknown, and every model check passed.

| Run | p50; p99; slowest, ms | Cores a validator | Largest memory, MB |
|---|---|---|---|
| 1 | 763; **1,295**; 1,487 | 0.116 | 293 |
| 2 | 745; 1,260; 1,350 | 0.111 | 283 |
| 3 | 758; 1,278; 1,422 | 0.110 | 284 |

In the first run a validator received 24 consensus messages a height, and the busiest 249; in the collapse of 0.2.0 the mean was 430 to 620. After 80 s, 14 validators had
not yet been seen to commit, and at least one was still catching up during that run; the cause was not examined. No fault was injected at this size, and the probe was not repeated.

## Changes without a measurement of their own

| Found by | Fault | Change |
|---|---|---|
| Reading | A million handshakes at the start; round trips measured on a saturated machine count as distance | 33 dials a second |
| The second run | Each peer redialed a failed node every 400 ms, and three slow machines never completed their handshakes | About once in 30 s |
| Reading | All keep-alives fell due together, and one that was unanswered for 1 s closed its link | Spread, at most 2 a second, with 4 s for the answer (in any set) |
| Reading | Each node refreshed its roles over another idle link every second | Every 16 s |
| Reading | After a lost round every validator forwarded its own prevote to all, and after a late commit it asked all for evidence | Aggregators forward votes, and a message for all goes to 8 peers a second |

A linearizable read still asks a quorum, and the restart fence still needs a link to one.
