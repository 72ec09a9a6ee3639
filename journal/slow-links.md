# Overload of the links

**Problem.** The [flow control](data-path-flow-control.md) kept the goodput of busy processors, but not that of busy links: at twice their capacity a quarter was left.

**How we knew.** A trace of the simulator split each second's bytes by kind. Pulls took more of the links than the trees. A root relayed all that it had verified into its send queues,
and gave the proposer a copy at once. The proposer then named bundles that no tree had carried yet, all validators pulled them from it, and the trees delivered them again later.
Late parents were avoided, which made more roots, and so more copies.

Figures are transfers a second from `simulate-load --network local --validators 16 --validators-per-machine 4 --uplink-megabits 10 --quiet-rate 200 --warm-up 5s --duration 15s`.
These links carry about 19,000. Above that, runs are chaotic: a change that should not matter moves one seed by a third, so small differences below mean nothing.

## Finding the causes

Mechanisms were switched off, at 28,000 offered with seed 1. That is no design, but it ranks them.

| Variant | Goodput |
|---|---|
| Unchanged | 3,770 |
| A root stops when most links to other machines are busy (a) | 3,853 |
| a, no direct copies, no retries, no avoidance, and no pull for 1 s | 15,130 |
| a, and small jobs that leave at once (q) | 4,363 |
| a, q, no early copy for the proposer (d), a longer wait before a pull (f), no retries | 5,167 |
| a, q, d, f, and no direct copies from entry nodes to proposers | **17,113** |
| a, q, d, f, and 16 or 8 KiB/s of direct copies | 10,837; 15,637 |

**Wrong guesses.** Retries were the first suspect, and mattered least. Stopping the root, which the earlier entry named as the gap, gained nothing by itself.
Direct copies cannot simply go: with 30% of the power dropping block data on the global network, the p99 rose from 2.2 to 2.8 s without them.
So the nodes need to know when the links explain a delay.

## Design

A root whose queues to two thirds of its children on other machines have been occupied for 150 ms longer than they were free **claims a slow uplink** in its tree's messages. For the next 2 s:

| Who | Does | Gain by itself, at 28,000 with seeds 1 to 3 unless stated |
|---|---|---|
| The root | Relays in small jobs, one at a time, and gives the proposer no early copy | With the next row: 9,983 to 16,137 |
| An entry node | Sends proposers 4 KiB/s directly, itself included | |
| A proposer | Names no bundle that has had less than 250 ms in the trees | With retries held back: from 10,177 to 18,743, to 15,033 to 20,967 |
| A relay | Skips a bundle that another tree has brought | From 6,987 to 21,973, to 17,427 to 19,767 |
| An entry node | Keeps at most a second of its deliveries at the roots | From 3,657 and 6,097 at 70,000, to 8,490 to 15,093 at 90,000 |
| A child | Gives its parent 2 s after a commit | At 90,000: to 10,170 to 19,010 |

| Offered, seeds 1 to 5 | Before | After | The quiet firm's p99 after, s |
|---|---|---|---|
| 38,000 | 3,247 to 4,770 | 11,300 to 20,733 | 2.2 to 6.7 |
| 90,000 | 970 to 2,900 | 10,170 to 19,010 | 2.8 to 6.7 |
| 30,000 on 8 validators, two to each uplink of 5 Mbit/s; seeds 1 to 3 | 3,170 to 3,287 | 10,303 to 10,883 | |
| 10,000 on those | 5,553 to 6,557 | All, at a p99 of 1.6 to 2.2 s | |

**The first trigger was wrong on real machines.** The figures above are with a claim after 20 ms of occupied queues. On the [reference cluster](reference-cluster.md), at 15,000 a second,
bursts and pauses of the virtual machines met that all the time, and the p99 between continents rose from 1.57 to 1.79 s. With the present trigger no root claimed there. The simulated goodput is then
10,183 to 16,213 at 38,000 offered, and 10,563 to 17,453 at 90,000, with a quiet firm's p99 of 3.1 to 11 s.

**So was the count of busy links.** It left out idle peers on the root's own machine, but counted busy ones, so two paused neighbors stopped a tree. An independent test of failover found a p99
of 2.1 to 3.5 s, against 1.2 to 1.4 s afterwards. Only links to other machines are now evidence, and at least two.

## A false claim

Any parent can make it, so it may only ration repairs. It adds 250 ms to the bundles of a proposer that hears it, up to 200 ms to a pull, and leaves a withheld bundle to the retries.

| Rejected | Why |
|---|---|
| Holding back retries too | It helped under load, but a root that claims and withholds would stall a sixth of all bundles |
| Believing only two or three trees | One or two slow roots are the usual case. Goodput fell to 9,493 to 15,910, and 11,030 to 18,873 |
| A slow root drops the bundles of other trees | No gain |
| Stopping the root for any busy child | One faulty child would stop the tree |

## What remains

The mean is 72% of the capacity at twice and at five times that load, against 90% for processors. In the bad seeds one proposer still names bundles that a machine lacks, the round
is lost, and that machine then fetches whole blocks. [Real links](overload-on-real-processes.md#slow-links-collapsed) did worse.

## The bad seeds

The goodput of 8 validators was bimodal by seed, from 4,600 to 11,000. **Wrong guesses:** a longer lead, no avoidance and later pulls each changed nothing. A trace of the schedule showed that the first seconds
demoted honest roots, whose trees then moved to machines that had roots already.

| Change, each with those above it | Goodput of seeds 1 to 10 |
|---|---|
| A demoted validator stays a parent | 7,180 to 11,520 |
| No pull is answered into an occupied queue | 8,873 to 11,420 |
| No root gives the proposer an early copy | 10,047 to 11,790 |
| A root waits up to 1 s for its last busy link, and the lead is 500 ms | 10,207 to 12,927 |

These replace the figures of the section above. With 16 validators, eight seeds at twice and five times the capacity had 19,327 to 21,933, and a quiet p99 of 2.0 to 3.0 s. The honest roots are still demoted.
