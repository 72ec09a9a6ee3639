# Overload on real processes

**Problem.** Most claims about overload rested on the simulator, on a model, or on one run on a busy machine. A flood beside saturated validators, slow links and slow machines had never been run.

**Method.** `benchmarks/overload.sh` runs five clusters side by side on an idle AMD EPYC with 32 cores and without AVX-512, three times. They share its disk and caches. Each has 16 validators on four cores, one client and
20,000 accounts, on a young index. Capacity is the highest rate, within 11%, at which a cold run of 12 s has a p99 of at most 3 s. An overload lasts 15 s, and a tenth of the capacity follows. Goodput counts
those 15 s, from one second in, so it includes the slow start. The quiet firm sends a thousandth of the rows, a few hundred at least, so its p99 is close to its maximum. Every finished run passed the model check.

## Results

At `e18b1069`, before the changes below, the capacities were 14,696 rows a second with one row a signature, and 90,359 with 50. Goodput can exceed that, because larger blocks are cheaper.

| Load | Goodput of each run, % of the capacity | Quiet p99, s | Most memory, MB |
|---|---|---|---|
| All firms, twice the capacity; 1 row | **86**, 99, 106 | 2.25, 2.08, 2.32 | 274 |
| Five times | **85**, 96, 115 | **2.51**, 2.46, **2.53** | 349 |
| All firms, twice; 50 rows | **54**, 117, 131 | **4.53**, 2.49, 2.10 | 454 |
| Five times | **62**, 113, 126 | **4.62, 2.53, 3.04** | 673 |
| One firm sends 95%, twice; 1 row | 109, 104, 111 | 2.00, 1.54, 1.48 | 303 |
| The same; 50 rows | 131, 114, 135 | 2.03, 2.01, 1.68 | 531 |
| All firms, twice; 1 row; four slow machines | **76, 72, 64** | **4.09, 3.60, 4.24** | 517 |

The targets are 90% and 2.5 s. From 5 s after the backlog had drained, no second had a p99 above 1.37 s. At 60% of the capacity, a cold start had a p99 of 1.26 to 1.88 s, and a fivefold step 1.25 to 1.54 s.
Beside floods, payments kept 81, 85 and 76% of their goodput with status queries, 81, 88 and 76% with reruns, and 75, 82 and 62% with reads.

At `b28b1c34`, after the changes, another machine waited for its host for 22, 15 and 11% of its processor time, against under 1% above. So the tables are no comparison. Its capacities were 10,842 and 72,287.

| Load | Goodput of each run, % of the capacity | Quiet p99, s | Most memory, MB |
|---|---|---|---|
| All firms, twice the capacity; 1 row | 101, 112, 107 | **2.53**, 2.32, 2.21 | 239 |
| Five times | **89**, 112, 107 | **2.56, 2.62, 2.56** | 327 |
| All firms, twice; 50 rows | **64**, 113, 106 | **3.26, 2.81, 2.53** | 399 |
| Five times | **64**, 114, 131 | **6.17, 2.57**, 2.50 | 630 |
| All firms, twice; 1 row; four slow machines | **51, 59, 74** | **4.93, 3.87, 3.32** | 411 |

| At 60% of the capacity; the target is 2 s | p99 of a cold start, s | Of a fivefold step, s |
|---|---|---|
| 1 row | 1.29, 1.32, 1.30 | 1.49, 1.42, 1.37 |
| 50 rows | 1.75, **2.59**, 1.41 | **7.29**, 1.77, 1.42 |
| 1 row; four slow machines | **8.49, 13.73, 3.06** | |

After the drain no second had a p99 above 1.70 s; three runs drained too late to show that. The search for the capacity of slow links did not end in its 125 s, so their cases were not run, nor those of one heavy firm, nor 0.4.0.

## A flood took a quarter of the goodput

Four validators have a core each, and are saturated with one row a signature. Every firm keeps 32 calls of each procedure open at its own node, and obeys no delay. Reading the code found two causes.

- **Each slot had its own allowance.** While commits were late, a slot of the status, read and block lanes worked a fifth of the time, and the three lanes have seven slots. A rest now grows with the occupied slots
  of all those lanes, so they share one budget: a sixteenth of the cores, and at most one.
- **A fast chain was seldom congested.** That state needed a headroom below an eighth of the largest. But the headroom's floor is a fifth of the busiest firm's work, which is more than that from about 110,000 rows
  a second, or 14,000 signatures. In the model, the fraction then cycles through 0.5, 0.19, 0.38, 0.76 and 1. Congestion now also lasts six commits after a repeated late one. A higher threshold, tried first, covered two heights in five.

**The changes showed no gain in goodput.** Together they cut the answered status queries from 2,017 to 2,970 a second to 586 to 997, and the reruns from about 550 to 180. But payments kept 76, 74 and 89% beside status queries, 75, 99 and 98% beside
reruns, and 69, 70 and 65% beside reads, on the noisier machine. One read a second is answered, so the cost is probably work that the budget misses: long turns beyond the bound below, refused calls, or blocks that a feed loads. It was not profiled.

**The first version starved honest calls.** A turn's cost is its wall time, and on a saturated core that includes preemption. Multiplied by 80, one rest outlasted the status lane's
timeout of 1 s. Congestion now adds at most 250 ms, or four times the cost as before.

**The price** is that feeds and reruns of a small node are up to four times slower while payments are late, and the transfer of history yields for longer.

## Slow links collapsed

Four network namespaces, 40 ms apart, each have four validators and an uplink of 10 Mbit/s. They carry 8,850 rows a second. The simulator keeps the whole goodput at five times the capacity. Real processes had not finished
twice the capacity after 235 s.

**Cause.** The [pacing](slow-links.md) watches the send queues, and a vote passes bulk data only there. But each socket first hid 128 KiB in the kernel, and the writer took another 128 KiB. With 48 connections, the kernel's part alone is five seconds
of that uplink. The simulator has one short buffer for each machine.

| Variant, offered twice 8,000 a second; on a busy machine | Thousands of rows after 28 s, of about 195 |
|---|---|
| Unchanged | 12, 14 (after 20 s), 51, 73, 200 |
| The kernel always holds 4 KiB | 114, 147 (after 24 s) |
| **4 KiB, and writes of one fragment, for 30 s after data has waited 500 ms in the kernel** | 40 (after 22 s), 84, 92, 141, 155, 186, 189 |
| The same after 250 ms | 6, 65 |
| The chosen one, and no reference request into a congested queue | 77, 143, 164, 169 |

A small limit for every socket was rejected without a run. Between continents it would show each slow start as a queue, and false claims of a slow uplink have cost 0.2 s there before.

**This was not solved** here; [the entry nodes did not pace](credit-and-pacing.md#the-entry-nodes-uplink). Runs still fall into a state with a block every 5 s and a tenth of the goodput, and one stayed there for two minutes. Such runs lose rounds, and send 2 to 26 MB a validator on the reference channel,
against 0.3 MB at most in the best ones. So the client has moved batches to foreign nodes, whose lookups wait in the lowest queue. Dropping those requests gained nothing, so they may be an effect and not the cause.

**A wrong emulation.** Without the delay, every peer was within 100 µs and so counted as on the same machine, where bandwidth is free. 3,000 rows a second then had a p99 of 20 s. Machines that near behind slow links would do the same.

## What remains

- **The first seconds of an overload by all firms.** Each of 16 cold windows admits 1.5 s of 100,000 rows a second. Nodes check that backlog first, so the goodput is low for up to 8 s and above the capacity afterwards, and the quiet firm
  waits. One heavy firm does not cause that. Dividing the cold headroom by the number of busy firms was not tried: it would cost a quiet firm's large file two more heights.
- **Slow machines.** Four validators with 26% of the power are stopped for half of every 100 ms, which removes an eighth of the processor time. The goodput falls by more than that. The cause was not traced.
