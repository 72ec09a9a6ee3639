# Recovery after an outage

**Problem.** After 15 s without a quorum, a network that had carried its load stayed at a quarter of it for as long as clients kept sending.
[Four loops](bugs/relay-trees-dissolve-after-outage.md) fed each other, and each took lateness for a peer's fault.

**How we knew.** The reference cluster showed it at 15,000 and 60,000 transfers a second. The simulator could not: its clients dropped a refused batch, so there was no backlog.
`Load.KeepsBacklog` now keeps it. Two setups give the figures below, in transfers a second.

- **Simulated:** 24 validators, two to an uplink of 10 Mbit/s, at four sites 40 ms apart; the links carry about 21,000. In an *outage*, 9,000 are offered, up to 42% of the power
  is cut off for 15 s, and the figure is from 10 to 25 s after its return. In an *overload*, 28,000 are offered. *Ungated* entry nodes skip admission, as faulty ones can.
- **Real:** 48 validator processes on 16 emulated hosts with uplinks of 18 Mbit/s and the same sites. 6,000 are offered, and 37.5% of the power is paused from second 12 to 27. These runs count settled rows and do not check them against the model.

## Design

**1. Credit.** The [admission window](admission-window.md) already stood before the attestation, was returned by commits and drops, had a separate part for admin actions, and was followed by the SDK.
But it shrank only at commits, and gave every firm the busiest one's size. While a height is overdue, a firm now gets three heights of its own committed work plus the mean firm's; while the chain is congested, two.
A height of over three intervals counts as congestion. Every node reads these figures from the blocks, so another entry node needs no new credit, and a healthy chain keeps its cold window.

**2. Trees.** A parent fails if it omits twice the fraction of a block that the best third of the other parents do, or has sent no bundle at all. A pulled bundle counts as being as old as the oldest of its block.
Lateness adds at most one root to a site; a parent that withholds everything is always left. For 10 s after a stall only such a parent fails, and for the first three heights only if it is silent too.
An entry node with links to all validators no longer takes a tree for incomplete because others have further roots; that had doubled its copies.

**3. One budget for repairs.** Repeated pulls, retries of bundles and spare attestation requests are paid in advance from an eighth of the node's useful bytes, plus 32 KiB/s. A copy that arrives first is refunded,
so repairs around a faulty peer are nearly free and repairs into a queue are not. Pulls can use all of it, the others half. Without budget, a pull is still repeated each second, and a firm still retries one bundle.
The retry timeout now learns from slow first attempts, which it used to ignore.

**4. The block budget.** The wait for data still counts, but at most 2 s of it in a height, and it cannot take the budget below twice the best throughput of 16 heights. See below for why it was not removed.

**5. Scans.** A message no longer visits every waiting lane of the inbox. Beside 500 lanes it took 1,016 allocations, and takes under 100.

## What each change gains

Simulated outage, seeds 1 to 3. Figures above 9,000 drain the backlog. There should be 24 root roles.

| Change | By itself | Most root roles | All but this one | Most root roles |
|---|---|---|---|---|
| None | 4,286; 2,953; 2,560 | 50 to 76 | | |
| Credit | 7,746; 8,706; 7,946 | 63 to 74 | 10,506; 7,446; 6,960 | 24 to 47 |
| Trees | 6,460; 4,793; 7,353 | 26 to 35 | 14,206; 9,613; 8,873 | 26 to 73 |
| Repair budget | 6,473; 3,693; 3,706 | 62 to 112 | 15,226; 12,920; 15,333 | 24 to 32 |
| Floor of the block budget | 4,820; 3,206; 4,200 | 49 to 90 | 14,520; 16,040; 15,020 | 24 to 30 |
| **All** | **14,093; 17,200; 14,753** | 24 to 30 | | |

No single change reaches the load. The floor's gain is within the noise here, because the budget's minimum of 8,192 is near this load; it is meant for higher rates, where it was not measured.
The changes were not measured one by one on real processes.

| Real, from second 50 to 90 | 0.5.0 | Now | Root roles at the end |
|---|---|---|---|
| The pause | 1,529 | 5,946¹; 7,012; 6,148 | 100 before, 24 now |
| 31% paused, and then a site killed | 225² | 6,742¹ | 21, of three sites |
| The same at 5,000 offered and 20 Mbit/s, each firm on one host | 0 to 1,212² | 5,536 | 22, of three sites |
| The pause, with half of the nodes on 0.5.0 | | 2,322 | 60 |
| No fault, with half on 0.5.0; from second 10 to 40 | | 5,717 | 24 |
| No fault, a cold start at 12,000 offered; from second 10 to 40 | | 10,566 | 25 |

¹ With a budget that ignored the wait. The first had drained its backlog by second 50. ² Earlier runs by the model tester.

## Attestation requests

Every witness needs the whole batch: its signature covers the bundle's id, which is a flat hash, so it cannot check references that are sent alone. Instead [no witness is late](bugs/large-batch-never-attested.md)
before its copy can have left. A file of 30,000 rows without its own validator took 14 and 17 s at 25 Mbit/s and 54 s at 10; before, it ended as `unknown`. In the real outage, requests fell from 432 MB to between 5 and 10.

**Failed:** allowing 512 KiB/s until half of the witnesses had answered. With a third silent, their copies counted as unsent, and one large request took up to 8.7 s. Late witnesses now do not count,
and the first third of the responses measures the uplink.

## What failed

**Removing the wait from the block budget** (commit `f7aadbd5`) looked right with honest entry nodes. It is the only bound on a block when entry nodes ignore their credit, as those of 0.5.0 do.
With half of the real nodes on 0.5.0, heights then took up to 20 s. Simulated, with the other changes, as means of four seeds:

| The wait for data | Outage | Overload | Ungated overload | Its heights in 30 s |
|---|---|---|---|---|
| 0.5.0, without the other changes | 4,156 | 18,899 | 16,869 | 20 |
| Counts in full | 15,258 | 21,418 | 18,708 | 20 |
| Is only evidence of a backlog (seeds 5 to 8) | | | 13,727 | 11 |
| Switches on a limit of 1.25 times the recent throughput, which then grows | 15,893 | 19,804 | 13,396 | 18 |
| Both of those | 15,893 | 19,321 | 16,254 | 20 |
| **Counts, above a floor** | 16,083 | 20,613 | 17,678 | 20 |

- **A second credit in the mempool,** as in the first experiment, stands behind the attestation and the client's window, and each new entry node of a failover starts with a full one. It was not built again.
- **Credit in any congestion** throttled a cold start on an idle chain with slow heights: a p99 of 9.6 s against 4.0 in the gate's model. The congestion must come with work.
- **The oldest bundle of a block as the age of a pulled one** does not help a returning node, which has pulled them all. Hence the rule for stalls.
- **Excusing every parent for three heights after each stall** kept relays that drop everything for ever, where their heights took 3 s. Ending the excuse once three trees or 32 bundles were
  new failed for nodes to which no tree delivers.
- **Free repeats after any silent parent** gave 1,666 copies of 1,000 bundles, because large signed parts take only two trees. Other trees must be delivering meanwhile.

## Costs

| Check | 0.5.0 | Now |
|---|---|---|
| Real, 4 validators on 4 cores: a cold start at 200,000 a second for 10 s, 95% from one firm; p99, s | 1.39; 1.29; 1.56 | 1.33; 1.16; 1.31 |
| The same, with three paused for 5 s | 9.3 | 6.9 |
| Simulated, 32 validators between continents at 5,000 a second, 30% censor; p99 of six seeds, s | 2.16 to 2.24 | 2.14 to 2.25 |
| The same, but 30% drop what they should relay | 1.30 to 1.43 | 1.29 to **1.78** |
| Real, 24 validators on only 2 cores at 2,500 a second, one run each; p99, s: `withholding` | 4.7 | 4.0 |
| `transfer-censorship` | 2.5 | **3.3** |
| `resource-exhaustion` | 6.0 | 4.0 |
| `mixed-attacks` | 15.6 | **19.4** |

All eight scenario runs passed the model check, and 4,000 simulator seeds passed. The scenarios lacked processor time, so their differences may be noise. The two slow seeds with dropping relays were not traced;
the repair budget is the suspect.

## What remains

This list is of the first design. [A later entry](credit-and-pacing.md) replaces its credit, and continues items 3, 4 and 7. Items 1 and 6 continue [on the cluster](saturation-on-the-cluster.md),
item 2 in [the recovery traffic](recovery-traffic.md), and item 5 in [the SDK](bugs/sdk-resends-after-chain-stall.md).

1. **Nothing was run on the reference cluster,** nor the scenarios with 200 validators, nor `benchmarks/overload.sh`. docs/performance.md has the figures of 0.5.0.
2. **Catch-up, state sync and backfill are outside the repair budget.** They follow the spare processor time, with floors of 8 and 16 MiB/s, above a slow uplink. With a quarter of the real validators wiped, the goodput
   held, but bundles waited up to 6 s, and sync still sent 8 MB a second 40 s later. Priorities apply within a link, not between the links of one uplink.
3. **The cold window returns while a backlog lasts,** after about seven timely commits. In one real run the rest of the backlog then entered at once, and seconds 40 to 50 had 6,371 a second and six heights.
   Keeping the credit until the gate's queues are empty changed nothing in twelve simulated runs, was not tried on real processes, and is not in the product.
4. **Entry nodes that ignore their credit still slow a recovery:** 14,440, 7,573, 12,866 and 13,186 in an ungated outage at 7,000 offered. A chain with half of its nodes on 0.5.0 collapses as before.
5. **The SDK's failover is unchanged.** Each stall still adds a copy at another node, now within the firm's credit. Repeated rows fell from 9,694 to between 232 and 682, of 540,000.
6. **First pulls are free,** and most of the remaining waste: a root pulls a bundle that waits unverified in its own inbox, and a child gets a pulled one again from its parent. A parent that takes a block by catch-up relays nothing of it, and can be left for that.
7. **The simulator has no attesters' network and no failover by timeout.** Co-signed groups, noisy clients and slow machines were not tried after an outage.
