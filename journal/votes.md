# Vote collection and the signature format

**Chosen:** three flat collectors and uncompressed G1 signatures. An aggregation tree and three other signature formats were
built into the node, and none was faster.

## Collectors against all-to-all

All-to-all voting among 200 validators is about 40,000 messages a step. With one pairing check a vote,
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

## Method of the experiments

Each experiment is one commit on top of `e43b544`, and is compared with that commit under `zuvaro bench run`. In every run
all transfers were answered and the model check passed. "Confirmed" is the mean time from a block's timestamp to its confirm
certificate. Counts are for one validator and one height; "busiest" is the validator with the highest mean.

**Cluster runs** have 200 validators on 40 virtual machines of 4 cores, at 15,000 transfers/s for 20 s. Each design ran
**once**, on one allocation, the baseline first. Four other builds with flat collectors and the chosen format confirmed after
80 to 84 ms there, with a p99 of 1,099 to 1,120 ms.

**Local runs** alternate, three for each design, on 3 cores of a busy machine. Their stage times follow the validators'
total CPU time rather than the critical path: the baseline confirmed after 159 to 216 ms in six steady runs.

| Local case | Workload |
|---|---|
| Steady | `zuvaro bench generate --validators 24 --accounts 20000 --rate 1500 --duration 20s` |
| One firm sends half | Also `--top-firm-share 0.5` |
| A third killed | Every third validator, 29% of the power, is killed at second 0. The high p99 values come from the first 3 s: no later second of any design exceeds 1,330 ms |
| A third paused | The same validators are paused from second 5 to 17, so they fall silent with their links up |
| 100 validators | 100 transfers/s for 30 s, 4 s blocks, `retry_delay` and `proposal_timeout` of 3 s, `decision_timeout` of 8 s |

## Signature format

| | G1, uncompressed (chosen) | G1, compressed | G2, uncompressed | G2, compressed |
|---|---|---|---|---|
| Commit | `e43b544` | `8f5100f` | `7654947` | `f052c22` |
| Signature, public key, bytes | 96, 96 | 48, 96 | 192, 48 | 96, 48 |
| Sign, ms | 0.24 | 0.22 | 0.55 | 0.54 |
| Aggregate 200 votes, ms | 0.26 | 5.4 | 0.49 | 10.6 |
| Verify a certificate of 200, ms | 1.8 | 1.8 | 1.9 | 1.8 |
| Cluster: confirmed, ms | **85** | 97 | 94 | Not run |
| Cluster: p99, ms | 1,112 | 1,116 | 1,121 | |
| Cluster: cores | 0.105 | 0.100 | 0.102 | |
| Cluster: consensus kB received | 4.6 | 3.6 | 6.4 | |

Unit costs are medians of three alternating runs of `go test ./crypto -run '^$' -bench BLS` on one core.

| Local, ms | Steady, confirmed | Steady, p99 | One firm sends half, p99 | A third killed, p99 |
|---|---|---|---|---|
| G1, uncompressed | 181; 191; 197 | 1,261; 1,281; 1,265 | 1,252; 1,293; 1,267 | 1,580; 1,463; 1,384 |
| G1, compressed | 196; 228; 193 | 1,271; 1,293; 1,283 | 1,271; 1,260; 1,232 | 1,184; 1,201; 1,191 |
| G2, uncompressed | 231; 212; 222 | 1,321; 1,322; 1,296 | 1,295; 1,314; 1,237 | 1,261; 1,603; 1,226 |
| G2, compressed | 223; 235; 237 | 1,328; 1,338; 1,362 | 1,304; 1,305; 1,208 | 1,468; 1,627; 1,259 |

Compression saves 1 kB a height beside a block of 620 kB. It costs a collector one square root for each vote, three times a
height on the critical path, which matches the 12 ms on the cluster. With 24 validators the difference is within the noise.
In G2, signing takes more than twice as long, and the smaller public keys travel only when the validator set changes. On the
cluster the formats differ by less than 1% in p99; uncompressed G1 stays because it confirms soonest.

## Aggregation tree

Commit `04ce511` splits n validators into ceil(sqrt(n)) subtrees. Each has one sub-collector, which rotates with the height and
round among the available, connected members. It verifies the sum of its new votes and sends it to the three collectors: at two
thirds of the subtree's power, at the last awaited vote, or after 15 ms. It verifies each certificate and relays it down.
Proposals, timeouts and retried votes bypass the tree. It passes 1,000 simulator seeds, whose adversary forges no partial aggregates.

| Cluster, 200 validators | Consensus messages received | At the busiest | BLS checks | Cores | Confirmed, ms | p99, ms |
|---|---|---|---|---|---|---|
| 3 flat collectors (chosen) | 18.7 | 76 | 5.0 | 0.105 | **85** | **1,112** |
| Tree | 8.5 | 18 | 5.5 | 0.101 | 129 | 1,178 |

| Local, ms | Flat, p99 | Tree, p99 | Flat, confirmed | Tree, confirmed |
|---|---|---|---|---|
| Steady | 1,304; 1,220; 1,295 | 1,302; 1,254; 1,311 | 209; 159; 216 | 237; 193; 246 |
| One firm sends half | 1,263; 1,419; 1,234 | 1,282; 1,247; 1,307 | 196; 151; 175 | 229; 198; 219 |
| A third killed | 1,201; 1,532; 1,211 | 1,663; 1,250; 1,256 | 149; 198; 155 | 233; 194; 195 |
| A third paused | 1,264; 1,386; 1,280 | 8,088; 9,341; 9,778 |  |  |
| 100 validators | 5,114; 4,831; 4,817 | 7,857; 5,019; 4,653 | 850; 676; 673 | 1,028; 718; 527 |
| A third paused, with the fallback | 1,261; 1,280; 1,372 | 2,782; 2,717; 7,090 |  |  |

The tree halves the messages, but each of the three steps gains two hops and two sequential pairing checks, and takes 10 to
19 ms longer on the cluster. Its first run with 100 validators lost a round just after the start; the cause was not established.

**Wrong guess: retried votes are enough of a fallback.** A silent sub-collector takes its whole subtree out of a step, and with
29% of the power silent the quorum needs nearly every live vote. Confirms are not retried, so blocks lack the participation data
that would take the silent validators out of the role. In commit `a403c0c` a validator that retried a vote sends its next
confirm directly (the last row). Latency then recovered within 4 s in two runs of three; in the third it stayed high until the pause
ended. Flat collectors need only one of three to be alive. Redundant sub-collectors were not built: they would give back the
saving in messages.

At 1,000 validators, a vote step with three flat collectors takes about 50 ms instead of 17 ms, and the p99 is 1.28 s. The tree
has not been measured at that size.
