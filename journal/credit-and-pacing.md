# Credit by peak rates, and pacing at the entry node

**Problem.** The [credit](outage-recovery.md) had been tuned on slow links, and was wrong at both ends. On 200 validators it was the main brake: with 300,000 rows a second offered, the goodput crept from 50,000 to 190,000 over
35 s while most machines idled. And the slow links of `benchmarks/overload.sh` still [collapsed](overload-on-real-processes.md#slow-links-collapsed), at 63% of their capacity with 18 lost rounds in 40 s.

**Method.** Real runs had six cores of a machine whose other cores, and sometimes these, ran builds and tests, at a load average of 30 to 65. Differences of 10% mean nothing there.
Simulated figures are transfers a second, one for each seed, with a quiet firm's p99 in seconds after the slash. All uplinks have 10 Mbit/s, at four sites 40 ms apart.

| Setup | Validators | Offered | Capacity | Limit |
|---|---|---|---|---|
| *Entry* | 16, each site on one machine | 45,000 | About 35,000 | The entry nodes' copies for the roots |
| *Root* | 24, two on a machine | 42,000 | About 21,000 | The roots' copies for their children |
| *Outage* | As *root*; up to 42% are cut off for 15 s | 9,000 | | From 10 to 25 s after their return |

The simulator now has attesters, who get a copy of each foreign batch, and `Load.FailoverTimeout`. Its clients send a batch to a further node after each timeout and ignore the firm's window, so they are harsher than the SDK.

## The window

A window of 1.2 heights of the mean rate is a fixed point below the capacity whenever work needs longer than that, for any reason: by Little's law the rate then falls, and the window with it.
On the cluster work needed 2.5 to 3 s, because a few machines lagged as relays or proposers.

| Rule | Replaces |
|---|---|
| The credit is two heights of the firm's **highest** rate in 16 blocks, plus one of the mean firm's | The busiest firm's mean, the spare factor and the excused commits |
| The cold headroom returns only after a commit for which no batch of this node has waited | A return after seven timely commits, which let the rest of a backlog enter at once |
| A firm with under an eighth of the mean rate keeps the cold window, also in a stall | A credit of 288, which needed eight heights for 60,000 rows. Such a firm's backlog is small by definition |
| A late commit beside a claim of slow links removes the headroom, and leaves 2.2 and 0.3 heights | |

In the gate's model, with a capacity of 200,000, a delay of 1.2 s and a lost round in every eighth height, one firm commits 188,372 rows a second instead of 84,138, and ten firms 200,000 instead of 111,000.
**The cost** is that an overload keeps up to 4 s of work in the network instead of 2. Simulated busy processors lose 4 to 6% of their goodput to it: 24,863 against 26,266.

**No one size suits both slow setups.** With the pacing below, but a lead of 500 ms:

| Credit, in heights of the firm and of the mean firm | *Entry* | *Root* | *Outage* with failover |
|---|---|---|---|
| 1.3 and 0.3 | 21,753; 21,120 / 2.5; 2.9 | 18,807; 19,280 / 2.5; 2.7 | 13,840; 14,520 |
| 1.6 and 0.3 | 22,440; 27,160 / 2.7; 4.9 | 20,273; 20,133 / 2.1; 2.3 | 13,147; 14,953 |
| 2 and 1 | 27,153; 30,027 / 3.4; 3.7 | 17,367; 20,393 / 4.0; 3.7 | 11,493; 12,907 |

A small credit leaves the links idle, because work needs two heights on them. A large one lets the sites drift apart. The longer lead below removes the second effect, so the credit can stay above two heights.

**Rejected without building.** The block budget as the credit: 16 validators on four cores estimated 750,000 and carried 220,000. A batch's checked height as its age, which every node could read from a block: a client may
choose an old one. Dividing the cold headroom among the firms: 30,000 signatures a second need 350,000 from a cold start, and the overloads admitted only 500,000 to 730,000.

## The entry node's uplink

Only roots noticed a slow uplink. Where entry nodes fill it, no node claimed one, so the root at the entry node's own site had each bundle seconds before the others, its proposer named it, and three sites pulled it through that uplink.
The simulator had never shown this, because its slow setups had several machines at a site.

| Change, each with those above it | *Entry* | `links/all2`: goodput; quiet p99 | `links/all5` |
|---|---|---|---|
| None | 16,100; 12,693; 10,487 / 3.6; 4.4; 7.3 | 63%; 7.38 s | |
| An entry node paces as a root does, if one tree's links are busy; credit 2 and 1 | 34,027; 34,693; 34,133 / 2.0; 1.6; 1.7 | 157%; 3.11 s | |
| It needs over half of the links to all roots, and keeps half a second of deliveries at the roots; credit 1.6 and 0.3 | 27,713; 26,147; 23,520 / 2.8; 2.5; 3.5 | 87%; 6.04 s | 72%; 9.45 s |
| The wait in the kernel counts as queue time | Not simulated | 142%; 3.27 s and 138%; 3.30 s | 118%; 3.48 s |
| A lead of 1 s after a wait for data, and of 200 ms for a share's first 256 work; credit 2.2 and 0.3 | 26,347; 25,380 / 2.4; 1.5 | 147%; 2.51 s | 105%; over 8 s |

The second row is the fastest and cannot ship: two roots of one tree that do not read would slow every entry node for ever. The third is safe, but the writer takes a message out of its queue before the kernel accepts it, so few real links
looked busy. The queue time now includes the age of the kernel's unsent bytes, less three round trips for a slow start. It is 0 while the kernel has none: on the cluster, starved processes had claimed slow uplinks.

Later single runs of `links/all5`, against a capacity of 8,573; their rows timed out after 12 or 20 s:

| Change | Without | With |
|---|---|---|
| The SDK keeps an overloaded firm at own nodes that lag by under 2.5 s. It ships with 1 s | 120%; 5.06 s | 156%; 4.39 s |
| A socket keeps its measured wait when the mark moves | 156%; 2.92 s | 171%; 2.56 s |
| **Not kept:** polling a busy uplink without waiting bundles | 171%; 2.56 s | 128%; 3.24 s |

The longer lead also applies while the proposer's own uplink is slow. Five seeds of *entry* then lost 2 rounds instead of 7, at the same goodput.

## Entry nodes that ignore their credit

A root already enforces a bound: it relays three block budgets of uncommitted work, in shares by firm. What hurt was that it then pulled the bundles which it held back, once a slice named them.

| *Outage*, without admission | Goodput |
|---|---|
| Before | 8,733; 9,033, and 7,227; 6,353 with the pacing |
| A root supplies named bundles from its inbox; a prototype, which verified them first | 12,560; 13,180 |
| And an entry node keeps 0.4 s of deliveries at the roots instead of 1 s | 13,947; 15,787 |
| Instead, the budget's floor is the best throughput and not twice that | 8,433; 8,900 |
| All of this entry, with the supply that needs no verification; seeds 1 to 3 | 19,087; 17,353; 20,033 |
| And a root relays only three heights of the best throughput while a height is overdue | 12,493; 18,033; 19,700 |
| And also while the links are slow | 13,240; 18,220; 16,327 |

The third row from the end equals the 18,000 of honest entry nodes, so the stricter bounds at the roots are not in the product. With half of the nodes ungated and failovers too, the three have 12,866, 11,929 and 12,062 as means.

## The first block of an overload

An idle node assumes a budget of 400,000 or more. Eight simulated validators on one core carry 15,000, so their first block took over 4 s. A proposer now stops a block from growing beyond the chain's best recent throughput while
it has not executed a cut of 200 ms ago. The quiet firm's p99, from the first second of a fivefold overload, fell from 4.49, 4.66 and 4.32 s to 2.40, 2.27 and 2.08 s.

## A faulty third

With 30% dropping what they should relay, 32 simulated validators between continents had a p99 above 1.5 s in 14 of 80 seeds with 0.5.0, and now in 23. **Wrong guess:** the repair budget. With an unlimited one it is 22.
After a warm-up of 12 s it is 2 and 7 of 48. Six of those seven had one height of 1.5 to 2.0 s, each with a faulty proposer: the simulated fault also drops its own pulls, so it enters its height late. A faulty proposer can always do that.
With censors, 16 seeds had 2.14 to 3.36 s with 0.5.0, and now 2.14 to 3.48 s.

Real scenarios ran side by side, with 24 validators on three cores each at 2,500 a second, before the cluster's changes to the data path. All passed the model check. They show no regression, but they are few.

| p99, s | 0.5.0 | Now |
|---|---|---|
| `mixed-attacks`, seeds 1 to 3 | 2.80; 2.25; 1.71 | 3.67; 2.20; 1.65 |
| `transfer-censorship`, seed 1 | 2.08 | 2.05 |

## Results

The [real outage](outage-recovery.md) at 6,000 a second had 9,320 from 3 to 23 s after the return, and then no backlog. With 4% co-signed groups at 4,500 it had 7,704 and 7,035. With half of the nodes on 0.5.0 it had 6,177
from second 40 to 70, against 2,322 before: no collapse, but the backlog hardly drained, and the root roles grew to 45.

`benchmarks/overload.sh`, with the light load after the overload shortened to 2 s; one run each. The targets are 90% and 2.5 s. The later runs had a load average of 47 to 146, and kept the earlier, higher capacity for 50 rows.

| Case | Before: capacity; goodput; quiet p99 | After |
|---|---|---|
| `rows50/all2` | | 72,287; 131%; **2.69 s** |
| `rows50/all5` | 72,287; 198%; 2.44 s | 158%; **3.22 s** |
| `rows1/all2` | | 19,920; 108%; **2.63 s** |
| `rows1/all5` | 16,264; 139%; **2.72 s** | 109%; **2.83 s** |
| `slow/all2` | 101%; **3.51 s** | **80%; 3.33 s** |
| `slow/all5` | | **72%; 4.84 s** |
| `links/all2` | 8,573; **63%; 7.38 s** | 10,500; 111%; **3.07 s** |
| `links/all5` | | **82%; 10.3 s**, and with a timeout of 20 s 153%; **3.59 s** |

## What remains

- **No case meets the quiet firm's 2.5 s,** and these runs cannot tell the cost of the larger credit from the machine's other load. On slow links the first height of an overload still loses one or two rounds.
- **Slow links can still decay.** The run of `links/all5` with the default timeout fell to about 3,000 a second for a minute, and 46,670 rows timed out. It was not traced. Moves to foreign entry nodes are the suspect, but
  SDK variants that move less had 129 and 138% beside the 153% above. It was [traced and fixed later](bugs/slow-links-decay-under-overload.md).
- **Slow machines** were not traced, and noisy callers were not tried after an outage.

## A test that needed the first block's overshoot

`TestOverloadCostsOnlyTheExcess` expects 90% of 12,500 transfers a second, which is the capacity with gathered bundles. Its case without admission gave each batch a bundle of its own. That costs 84.5 µs a row, and messages take 6% of the core,
so it cannot exceed 11,120; the measured use of the core was 100%. It had passed because the first block, of 34,000 rows, was executed before the measurement and committed within it. Without that block, five seeds had 10,655 to 11,295.
The case now gathers its bundles, as an entry node of 0.5.0 does, with the same limits, seed and times. Eight seeds have 11,275 to 12,745; one of them fails, with four lost rounds.
A further case keeps the bundle for each batch, and expects 90% of 11,120.
