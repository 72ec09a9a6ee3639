# Where the time goes at full size, and the limits

The first table measured release 0.5.0, commit 22a1c272; [the second](#after-the-work-on-recovery-and-saturation) follows it. Latencies run from a transfer's scheduled time to its verified receipt, in an open loop.
The regional network has 40 ms between sites, and the global one 80 to 200 ms.

**Questions.** One 32-core machine has neither the cores nor the links of 200 validators. Where does their time go, at what load do they stop keeping up, and do they recover?

**Method.** 200 validators, five on each of 40 virtual machines with 4 AMD EPYC cores and no AVX-512, in four sites; four load machines of 8 cores at the first site. MTU 1500, CUBIC, 0.01% loss; traffic passes a tunnel that uses
the machines' cores. Default settings, `bench generate --seed 7741`, a million accounts, a young index. The regional runs followed each other on one chain. One run a column, on one allocation; hosts took up to 37% of single machines.
Every model check passed unless stated. A script sampled each machine's processor, disk and network counters and each validator's metrics every 2 s.

## The table

Phases are milliseconds after the block's time: the mean of each validator, and then **half / 90% / last** of the validators. A transfer first waits up to 990 ms for its block's cut.

| | Global, 15,000/s | Regional, 100,000/s, cold | Again | A third time | 200,000/s offered | 30,000 signatures/s | 60,000 offered |
|---|---|---|---|---|---|---|---|
| Typical wait; slowest 1%, s | 0.83; **1.40** | 1.36; **10.2** | 0.98; **4.6** | 0.88; **1.9** | 8.7; 4% not sent | 0.96; **1.9** | 9.1; 40 |
| Executed a second | | | | | **117,000**; 141,000 late in the run | | **27,000** |
| The limit | 1.3 s | 1.15 s | 1.15 s | 1.15 s | 235,000/s | 1.15 s | 52,000/s |
| Proposal received | 69/90/106 | 56/589/5,540 | 43/80/582 | 38/54/251 | 83/612/2,918 | 53/70/258 | 61/275/862 |
| Block checked | 84/106/133 | 145/544/7,023 | 81/120/674 | 68/88/214 | 317/685/2,238 | 115/157/232 | 177/296/1,281 |
| Polka, where it was seen | 146/173/190 | 222/242/538 | 128/142/158 | 114/127/140 | 438/461/530 | 166/178/192 | 230/247/337 |
| Commit synced | 206/238/269 | 310/541/7,461 | 198/234/1,012 | 183/205/317 | 522/588/2,553 | 224/253/331 | 301/358/1,506 |
| Confirmed | 259/285/306 | 369/560/7,461 | 245/265/1,007 | 226/242/341 | 586/635/2,565 | 264/281/353 | 344/395/1,523 |
| Median machine: computing, % | 11 | 39 | 34 | 35 | 41 | 53 | 49 |
| Kernel, with sending, % | 8 | 23 | 17 | 15 | 21 | 11 | 12 |
| Waiting for the disk; disk busy, % | 0; 5 | 0; 7 | 0; 7 | 0; 8 | 0; 8 | 0; 6 | 0; 7 |
| **Idle, %** | 79 | **36** | 47 | 48 | **36** | 34 | **37** |
| Sent by the median; the busiest machine, Mbit/s | 13; 38 | 98; 244 | 67; 201 | 65; 202 | 109; 246 | 56; 154 | 68; 181 |
| The last validator | At the furthest site | On a machine with much system time | v000 | v001 | On the machine that lost most to its host | v003 | v000 |

A second global run had 1.40 s too.

**The limits.** A wait is 0.99 s for the cut, the hops of three vote steps, 30 ms of work and a client round trip. A rate is the load at which today's code would use all four cores, extrapolated from the busy share at 15,000
and 100,000 a second, or at 30,000 signatures. At 235,000 a second the busiest relays would also reach the tunnel's few hundred Mbit/s.

**What it shows.**
- At the brief's load the wait is within 8% of the limit. Nothing is left there.
- **The chain stops keeping up with over a third of the processors idle.** At 200,000 a second, blocks are checked 250 ms later than at 100,000. Whether validators wait for pulled bundles, for their own single-threaded stages or for the block budget was not measured.
  Kernel time was not split into sending, page faults and the tunnel.
- **The tail is the busiest firm's.** In the second run at 100,000 its p99 was 5.9 s, and no other firm's above 2.0 s. Its machine, which has v000 to v004, was about a second behind with 63% of its time in validators, and its rows stayed there.
  When only its backlog was left at 60,000 signatures, the chain executed 16,000 a second, against 33,000 before.
- v000 was also last, by 7 s, in a run in which its firm was quiet. Something may always choose the first validator; untraced.
- A cold step to 100,000 a second needed 23 s to reach a p99 below 3 s.

**What to change.** Up to the 90% mark the machines wait more than they compute, and the tail follows one firm's entry node. So the coordination comes first, and not the cost of a transfer:
the recovery from the faults below, then the causes of the waits at saturation, which this table does not separate.

## Faults at the limits

Regional network. "Flat" is `--group-share 0.04 --top-firm-share 0.05` with powers of 1,000 to 1,900.

| Id | Load and faults | Result |
|---|---|---|
| F1 | 60,000/s. 32% of the power is paused at 12 s, and restarted at 27 s | p99 3.9 s |
| F2 | 60,000/s, flat. v000 to v049, the clients' site, are killed at 10 s | p99 2.8 s¹ |
| F3 | 60,000/s, flat. v100 to v159 are paused at 12 s and restarted at 27 s; v000 to v049 are killed at 42 s | **Collapse.** The 60 were still behind 15 s after their restart. Then about 4,000 a second until the clients were stopped, 2 minutes later. Not checked |
| F4 | F3 at 15,000/s | p99 1.4 s¹ |
| F5 | 60,000/s. v100 to v199, a quarter of the power, are wiped at 12 s and started at 15 s, after 3.6 million transfers | **Blocks stall though the others are a quorum;** 7% of the rows timed out after 30 s. 54 s later only half of the 100 voted |
| F6 | 15,000/s. All are killed at 10 s, and started at 30 s | Receipts 4 s later; the backlog was gone after 17 s |
| F7 | `zuvaro-testkit record --rate 15000 --duration 170s --client-faults`. Power losses of a machine (12 s), a site (40 s) and all (75 s); a site cut off (28 to 58 s), wiped (115 s), paused (128 to 136 s); no quorum (148 to 156 s) | **Collapse after the last fault:** about 3,000 a second for 2 minutes with every validator up, until the backlog ended. Roots rose from 24 to the cap of 144. Restarted validators voted after up to 12 s, wiped ones after up to 40 s. The check found no broken promise in 2.7 million acknowledged rows |
| F8 | F7 with `--reference-window 40` | Collapse; 102 lost rounds. Rows were still open after 5 more minutes, and `check` refused the record for that, so it has no verdict |

¹ No model check: reading the balances of the ten firms without a node timed out, in a modified load tool that read twelve firms at once.

An auditor without an own node read a million balances in 10 to 94 s, and four million in 280 to 315 s, bound by its own machine and link.

## After the work on recovery and saturation

These runs measured commit `805e5391`, with [the changes](saturation-on-the-cluster.md) that a first allocation led to. This second one had EPYC cores with AVX-512, and each run had a new chain. Runs of 0.5.0 came between the others.

**The machines were poor.** In each run, except the last three of F1, the hosts took a fifth or more of 3 to 11 validator machines, up to four of them at the first site. One further machine there was saturated at 60,000 a second.
In most runs they also took 42 to 67% of the load machine of the largest firm. Every model check passed.

Phases are milliseconds after the block's time, as **half / 90% / last** of the validators, of each column's last run. The clocks differed by tens of milliseconds.

| | 100,000/s, cold | 300,000/s offered | The same, 0.5.0 | 60,000 signatures/s offered |
|---|---|---|---|---|
| Slowest 1% of each run, s | **7.8; 2.7; 2.1**. 0.5.0: 3.8 | | | |
| The worst firm's | **9.5; 3.1; 2.7**. 0.5.0: 4.3 | | | |
| Executed a second in each run, with its drain | | **135,000; 116,000; 122,000** | 89,000 | **35,000; 26,000; 33,000**. 0.5.0: 21,000 |
| Rows that timed out at the client, % | 0 | 6.7; 3.5; 0.2 | 3.1 | 0; 6.6; 0. 0.5.0: 12.4 |
| Proposal received | 42/632/14,909 | 70/1,336/15,206 | 115/1,416/19,009 | 61/986/15,624 |
| Block checked | 69/789/16,404 | 202/2,211/16,535 | 327/2,350/22,336 | 199/1,705/12,953 |
| Polka, where it was seen | 118/191/240 | 410/485/19,588 | 498/562/1,001 | 337/408/570 |
| Commit synced | 204/1,021/16,779 | 506/3,074/16,364 | 628/2,579/22,531 | 435/2,185/17,362 |
| Confirmed | 272/1,020/16,789 | 626/3,075/16,350 | 712/2,580/22,042 | 529/2,163/16,697 |
| Median machine: computing, % | 35 | 48 | 36 | 51 |
| Kernel; the tunnel's part of it, % | 15; 4 | 19; 5 | 21; 5 | 16; 4 |
| Taken by the host, %; on the worst machine | 5; 47 | 6; 39 | 7; 49 | 3; 35 |
| **Idle, %;** on the busiest machine | 40; 3 | **23**; 2 | 31; 2 | **25**; 1 |
| Sent by the median; the busiest machine, Mbit/s | 84; 227 | 95; 307 | 105; 242 | 82; 491 |
| The last validators | v005 to v009 in all four, whose machine fell about 15 s behind | | | |

One firm alone had 100,000 rows or 28,000 signatures a second, in one run each. A validator needed up to 1.2 GB.

| Id | This commit | 0.5.0 |
|---|---|---|
| F1, p99 | **10.2 and 8.5 s** | 5.1 s |
| F1 again, when the hosts took a fifth or more of 8 to 16 machines. No block was committed for most of the pause, with either release | At `6a036e6a`: **27.6 s** | 4.5% of the rows timed out, with the old SDK and with the new |
| F2, p99 | **2.5 and 18.4 s**; in the second, the load machine of the firms without a node lost 61% | 11.3 s |
| F3 | No collapse: 64,000 receipts a second from 10 s after the last fault. But the backlog hardly shrank, and the p99 was 34 s | Not run |
| F5 | **p99 14.5 s.** All 100 voted 26 s after their start | Not run |
| F8 | At `6a036e6a`: no collapse, and no broken promise in 1.6 million acknowledged rows. But the clients offered only two thirds of their rate, unevenly, so the goodput has no verdict. Restarted validators voted after a median of 4.3 s and **at most 48 s**, wiped ones after at most 7.5 s | Not run |

**What it shows.**
- Against one run each, the saturated chain executes 1.25 to 1.7 times as much as 0.5.0, and still idles for a quarter of the time. A quorum needs the first site, whose slowest machines have no idle time.
- **The first runs of F1 are worse than that of 0.5.0.** Its quorum is bare, so it waits for a machine that was at 2 to 6% idle. Heights took 2 s while the others returned, against 1 s with 0.5.0. In one pair of runs the voters used 0.32 cores instead of 0.25 before anyone
  had returned, and received a third more bundle bytes than the blocks held, instead of 6%. Why is untraced; firms that leave their slow nodes, and the faster catch-up, are the suspects, and the later runs, which were to separate them, were too disturbed. That machine served only 1.8 MB/s of catch-up.
- **F5 stalled for 5 s before any wiped validator had started:** the quorum then needed a machine that had been behind already. The next heights took up to 7 s.
- The first run's 7.8 s came from its first 9 s, which executed half of their load and lost three rounds.

**On one machine** of 32 idle EPYC cores, 40 validators were offered 200,000 a second for 12 s, from a seed that nothing was tuned to. The commits alternated, and the host's interference grew from pair to pair, except for the first run.

| | 0.5.0 | This commit |
|---|---|---|
| p99, s | 13.4; 3.0; 4.5 | 2.7; 3.2; 4.6 |
| Executed a second | 115,000; 176,000; 165,000 | 190,000; 176,000; 164,000 |
| µs of a validator for a transfer | 4.9; 3.2; 3.4 | 3.3; 3.4; 3.5 |

That is no gain. The changes help where machines differ or links matter, and a transfer costs no less than before.

## The main job after the fixes of 85a04dce

`benchmarks/one-machine.sh steady` ran 200 validators at 15,000 transfers a second for 60 s on 32 cores, with the seeds 1 to 3. The commits alternated, beside light test runs. Every row was answered, the model agreed, and no round was lost.

| | 0.5.0 | 85a04dce |
|---|---|---|
| p50, ms | 809; 789; 817 | 820; 826; 823 |
| p99, ms | 1336; 1300; 1330 | 1346; 1354; 1339 |
| µs of a validator for a transfer | 5.37; 5.45; 5.33 | 5.91; 5.88; 5.86 |
| Largest validator, MB | 294; 288; 288 | 310; 310; 324 |

The p99 is 9 to 54 ms higher in each pair. Which of the fixes costs that is untraced.

**Profiles** of half of the validators were taken for 40 s on an idle machine of that size, with seed 11 and 50 s of load, at `c3755e9f`. The commits alternated; the host delayed the first run of 0.5.0 and the second of the new code.

| | 0.5.0 | c3755e9f |
|---|---|---|
| p99, ms, with the profiler on | 2371; 1441; 1410 | 1472; 1591; 1505 |
| µs of a validator for a transfer | 7.38; 6.36; 6.23 | 6.53; 6.84; 6.60 |

The added time has no single cause. Of about 390 s of samples, allocation gained 5 s, copying 3 s, system calls 3 s, the storing of relayed bundles 4 s and the lookup of entries in the larger Ed25519 tables 2 s;
these overlap, and come from different pairs. The [lookahead](lookahead.md) now does 66 s of the work, and joining its parts costs 3 s. Each is about 1%, so nothing was changed.
