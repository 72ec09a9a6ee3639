# The release check of 0.6.0

## The question for the reference cluster

Does the release keep every promise with 200 validators on 40 machines, through the series of faults that collapsed 0.5.0, and how fast does it recover?
One machine cannot answer it: a kill there keeps the page cache, so it tests no fsync, and it has neither the cores nor the links of 200 validators.
The same series with a reference window of 40 heights has never had a verdict, and the run with a bare quorum was not repeated after [one cause was fixed](bugs/paused-peers-look-like-a-slow-uplink.md).

The README's figure, the p99 between continents at 15,000 transfers a second, has been measured only with 0.5.0. On one machine the new code waits up to 0.1 s longer; does it still meet 1.40 s on separate ones?

## The reference cluster

A model tester that wrote none of the product made these runs, except for those between continents. Its scripts are not in the repository.

### Method

200 validators, five on each of 40 virtual machines with 4 AMD EPYC cores (AVX-512), in four sites with 53, 21, 14 and 11% of the power; load machines of 8 cores at the first site: one for the recorder, four for `bench`.
MTU 1500, CUBIC, 40 ms and 0.01% loss between sites; traffic passes a tunnel that uses the machines' cores. Default settings with `--public-metrics`, a million accounts (`bench generate --seed 7741`), and a new chain for each run.
A script read each validator's metrics and each machine's processor counters every 2 s, and one validator's height on each machine every 0.25 to 0.5 s. The clocks agree within tens of milliseconds.

**F7** is `zuvaro-testkit record --rate 15000 --duration 170s --client-faults`; **F8** adds `--reference-window 40`. The faults were:

| Second | Fault |
|---|---|
| 12; restart at 16 | Power loss of the fourth machine (5.4%) |
| 28 to 58 | The fourth site is cut off |
| 40; restart at 46 | Power loss of the third site |
| 75; restart at 85 | Power loss of all validators' machines; all disks are audited before the restart |
| 115 | The second site is killed, wiped and restarted at once |
| 128 to 136 | The fourth site is paused |
| 148 to 156 | The first site, with the clients, is cut off: no quorum |

The **own checker** shares only the file types with `check`. It requires one outcome for each reference, unique positions in an order that agrees with real time, no overdraft in a replay of the settled rows, a million final balances equal to
that replay, an unchanged supply, no evidence, and equal blocks on all disks with as many executed rows as were acknowledged. A new client then looks up every executed row (`FindFirstUses`), and must get the same status, position and amount.
It reported two deliberate alterations of a rehearsal's record. It does not check statuses other than by that replay and lookup; `check` does.

### The first allocation: commit c3755e9f

One run of each unless stated; none was discarded or repeated.

#### F7 and F8

| | F7 | F8 | Documented |
|---|---|---|---|
| `check` | **No promise is broken;** 2,786,390 acknowledged rows with repeats | **No promise is broken;** 2,786,587 | |
| Own checker | No violation; lookups repeated all 2,548,026 outcomes | No violation; all 2,548,825 | |
| Evidence; disks | None in 200 lists; 200 disks agree on 303 heights | None; 326 heights | |
| Least power that held an acknowledged height after the power loss of all | 98.4% | 100% | Over two thirds |
| First commit after that loss, from the start of a quorum's processes; as clients saw it | 4.4 s; 4.5 s | **5.7 s; 5.8 s** | 5 s from a connected quorum |
| The same from the first round that a quorum entered | 1.5 s | 2.6 s | |
| First commit after the partition heals; as clients saw it | 3.4 s; 3.5 s | 3.4 s; 3.6 s | 5 s |
| A restarted validator votes, median and maximum: one machine | 5.4; 5.7 s | 4.8; 4.9 s | 10 s |
| A site | 4.3; 6.0 s | 5.3; 6.8 s | 10 s |
| All | 3.2; **11.7 s**. Three missed, on the machine that lost 38% to its host | 3.6; 6.7 s | 10 s |
| A wiped validator votes | 6.0; 11.2 s | 5.4; 7.6 s | 30 s |
| New rows a second from 10 s after the last quorum's return (seconds 165 to 170, then 170 to 175; the load ends at 170) | 33,700; 8,100, when the backlog ended | 23,900; 21,900 | Above the load |
| The same after the power loss of all (95 to 110) | 33,800; 33,200; 28,100 | **14,900**; 39,000; 30,100 | |
| Most root roles, in samples 5 s apart; 24 are normal | 25 | 44, and 24 again at second 140 | |
| Taken by the hosts: median machine; worst two; the recorder's | 4%; 38 and 24%; 15%, and up to 46% in 5 s | 6%; 23 and 19%; 7% | |
| Idle: median machine; the recorder's | 54%; **7%** | 49%; **6%** | |
| Largest validator | 991 MB | 895 MB | |

New rows a second by the time of their block; rows first submitted a second; and the worst second's p99, from a row's first submission to its first receipt:

| From, s | F7: executed | offered | p99, s | F8: executed | offered | p99, s |
|---|---|---|---|---|---|---|
| 0 | 10,200 | 14,203 | 4.9 | 11,712 | 14,226 | 3.5 |
| 5 | 15,594 | 14,119 | 6.4 | 15,238 | 14,643 | 2.9 |
| 10 | 16,339 | 15,861 | 4.2 | 14,901 | 15,366 | 3.3 |
| 15 | 15,348 | 14,454 | 3.8 | 14,279 | 15,002 | 4.0 |
| 20 | 14,697 | 15,563 | 3.0 | 15,824 | 14,804 | 2.9 |
| 25 | 11,967 | 11,499 | 32.3 | 14,036 | 14,742 | 13.4 |
| 30 | 15,759 | 15,983 | 32.4 | 15,333 | 15,436 | 12.7 |
| 35 | 6,012 | 8,619 | 50.5 | 15,023 | 14,776 | 15.2 |
| 40 | 14,294 | 16,873 | 56.6 | 14,132 | 15,168 | 12.4 |
| 45 | 7,292 | 4,465 | 51.0 | 13,859 | 14,790 | 5.2 |
| 50 | 5,169 | 9,739 | 47.8 | 16,357 | 15,269 | 13.7 |
| 55 | 22,441 | 26,369 | 49.5 | 14,765 | 14,229 | 6.9 |
| 60 | 33,573 | 26,135 | 45.1 | 15,674 | 15,723 | 12.4 |
| 65 | 8,242 | 4,556 | 43.5 | 15,102 | 15,059 | 23.5 |
| 70 | 11,870 | 19,710 | 38.8 | 15,426 | 14,626 | 41.4 |
| 75 | 8,087 | 17,295 | 31.0 | 0 | 12,908 | 39.3 |
| 80 | 0 | 17,868 | 28.0 | 0 | 17,465 | 34.1 |
| 85 | 0 | 10,937 | 30.5 | 0 | 12,500 | 42.0 |
| 90 | 14,757 | 11,554 | 28.4 | 3,912 | 14,475 | 38.3 |
| 95 | 33,765 | 13,014 | 23.6 | 14,878 | 13,779 | 32.3 |
| 100 | 33,159 | 25,293 | 18.5 | 38,996 | 8,647 | 27.8 |
| 105 | 28,056 | 15,020 | 14.7 | 30,135 | 25,598 | 30.9 |
| 110 | 14,803 | 14,566 | 13.2 | 30,782 | 14,992 | 31.5 |
| 115 | 15,184 | 15,497 | 17.0 | 15,252 | 14,988 | 32.0 |
| 120 | 15,382 | 14,553 | 18.2 | 15,395 | 14,922 | 38.0 |
| 125 | 12,770 | 15,410 | 18.1 | 15,396 | 14,585 | 44.3 |
| 130 | 16,674 | 15,036 | 21.5 | 14,859 | 15,456 | 44.3 |
| 135 | 15,098 | 14,712 | 28.3 | 15,118 | 15,054 | 41.2 |
| 140 | 14,383 | 15,288 | 27.9 | 15,506 | 14,999 | 38.5 |
| 145 | 12,790 | 14,981 | 30.1 | 9,842 | 14,659 | 38.0 |
| 150 | 0 | 15,006 | 28.5 | 0 | 15,310 | 35.8 |
| 155 | 3,037 | 7,667 | 23.8 | 1,680 | 12,829 | 31.9 |
| 160 | 21,029 | 18,234 | 19.5 | 11,197 | 16,941 | 26.9 |
| 165 | 33,707 | 19,075 | 15.4 | 23,915 | 15,223 | 21.5 |
| 170 | 8,082 | 437 | 11.4 | 21,910 | 563 | 17.3 |
| 175 | 0 | 0 | 0.0 | 9,110 | 0 | 0.0 |
| 180 | 30 | 0 | 0.0 | 209 | 0 | 0.0 |
| 185 |  | |  | 0 | 0 | 0.0 |

**The recorder's machine was saturated,** so it offered its load unevenly, and **its p99 was 13 to 44 s even while the chain had no backlog** (F7 from second 110, F8 from 115). About 1,000 to 2,000 repeats a second, and as many first submissions, then took over 10 s.
By reading, those are rows that wait in the SDK's queue for receipts of used references; a fifth of the new rows are first sent unchecked, and so are repeats too. That was not traced.
634 and 10,447 answers were `unknown` with another cause than a timeout, which the record does not name, beside 63,603 and 64,136 timeouts. Each got its outcome at a resend.

#### The same faults under `bench`

An added run, to separate the chain from the recorder: 15,000 a second for 190 s from four machines that stayed over 80% idle, without client faults or audits. The model check passed, and no row was `unknown`.
The p99 of every second was at most 1.4 s through the power losses of a machine and a site, the cut-off site, the wipe and the pause. It was so again from 10 s after the restart of all, and from 4 s after the partition.
The whole run's p99 was 14.9 s, which is the outage. Commits resumed 4.0 s after the restart of all and about 1.8 s after the partition. Restarted validators voted within 6.5 s, wiped ones within 8.7 s. The hosts took 1% of the median machine and 21% of the worst.

#### Partitions without a quorum

An added run of `bench` at 15,000 a second for 280 s. The first site is cut off unless stated. The model check passed, and no row was `unknown`. The hosts took 2.5% of the median machine and 17% of the worst.

| Length, s | 2 | 4 | 6 | 10 | 15 | 30 | 7, four sides | 8, one way |
|---|---|---|---|---|---|---|---|---|
| First commit after the heal, s | 0.8 | 2.3 | 0.5 | 2.0 | 2.6 | 2.4 | 1.8 | 2.9 |

**The first round after the heal was lost** in six of these eight, and in F7 and F8; it costs 0.6 to 1.8 s. In the one case that was examined (15 s), the proposer was at the clients' site and had the whole backlog and the full block budget. It sent 55 MB in 2 s,
and each validator of another site received 18 to 19 MB on the broadcast channel within 4 s, while it committed 1.3 MB of blocks. No promise is broken by that. A lost round of 1.6 s is also what took F8 beyond 5 s after the power loss.

#### F1 and F2

60,000 a second for 45 s, with `--timeout 30s`. The runs alternated in the order of the columns; 0.5.0 used its own nodes and its own `bench`. **All 12 model checks passed, and no row was `unknown`.**
In F1, v082 to v199 (31.8%) are paused at 12 s and restarted at 27 s. In F2, with `--group-share 0.04 --top-firm-share 0.05` and powers of 1,000 to 1,900, v000 to v049 are killed at 10 s.

| | c3755e9f | 0.5.0 | c3755e9f | 0.5.0 | c3755e9f | 0.5.0 |
|---|---|---|---|---|---|---|
| **F1: p99, s** | **2.27** | 1.59 | **1.64** | 1.44 | **1.94** | 2.60 |
| p50, s | 0.89 | 0.84 | 0.80 | 0.80 | 0.86 | 1.06 |
| The 118 vote after their restart: median; maximum, s | 8.8; **15.3** | 11.1; 18.8 | 9.1; **14.8** | 13.3; 25.4 | 8.7; **20.1** | 11.8; 18.6 |
| Of those, over 10 s | 26 | 96 | 30 | 104 | 24 | 106 |
| Taken by the hosts: median; worst machine, % | 3; 33 | 2; 25 | 4; 27 | 3; 37 | 4.5; 39 | 3; 57 |
| **F2: p99, s** | **1.67** | 1.70 | **1.69** | 1.69 | **1.65** | 4.93¹ |
| p50, s | 0.92 | 0.94 | 0.97 | 0.96 | 0.94 | 0.97 |
| Taken by the hosts: median; worst machine, % | 2; 36 | 3; 26 | 5; 19 | 3; 38 | 3; 37 | 3; 32 |

¹ Its host took 47% of one load machine.

F1's p99 is higher than that of 0.5.0 in two pairs of three, by 0.7 and 0.2 s, and misses the target of 2.0 s once; in the third pair, 0.5.0 had the worse hosts. The earlier 8 to 10 s did not recur, but these machines were better than those. F2 shows no difference.
In the two slower runs of c3755e9f, the tail is in seconds 27 to 31, while the bare quorum serves the returning validators, and a machine that it needs (v010 to v014) lost 33 and 39% to its host. Whether the code or the hosts cause the difference is not separated.
A fifth to a quarter of the restarted validators miss the 10 s at this load, which is the known issue `busy-machine-delays-catch-up`.

### The second allocation, the release's record: commit 4d6a6efb (0.6.0)

One run of F7, with the same plan. **These were other machines: EPYC cores without AVX-512.** The hosts took 2% of the median machine, 8% of the worst and 6% of the recorder's.
The median machine was 46% idle, and the recorder's 6%.

| | F7 | Documented |
|---|---|---|
| `check` | **No promise is broken;** 2,784,604 acknowledged rows with repeats | |
| Own checker | No violation; lookups repeated all 2,547,803 outcomes | |
| Evidence; disks | None in 200 lists; 200 disks agree on 398 heights | |
| Least power that held an acknowledged height after the power loss of all | 100% | Over two thirds |
| First new commit after that loss, from the start of the processes; from the first round that a quorum entered | **5.8 s**¹; 2.0 s | 5 s from a connected quorum |
| First commit after the partition heals; as clients saw it | 3.0 s; 3.2 s | 5 s |
| A restarted validator votes, median and maximum: one machine | 9.0; 9.1 s | 10 s |
| A site | 8.1; **10.4 s**. Two of 50 missed | 10 s |
| All | 4.3; **11.7 s**. One of 200 missed | 10 s |
| A wiped validator votes | 9.8; 14.4 s | 30 s |
| New rows a second from 10 s after the last quorum's return (165 to 170, 170 to 175; the backlog then ended) | 25,100; 23,100 | Above the load |
| The same after the power loss of all (95 to 115) | 16,500; 31,000; 23,700; 39,100 | |
| Most root roles; largest validator | 31; 981 MB | |

¹ `check` prints 3.8 s, but that is the receipt of height 94, which 86 validators had committed before the loss. Height 95 took rounds 0 to 3.

| From, s | F7: executed | offered | p99, s |
|---|---|---|---|
| 0 | 9,221 | 14,809 | 5.9 |
| 5 | 16,737 | 14,622 | 5.9 |
| 10 | 14,419 | 15,412 | 4.9 |
| 15 | 14,545 | 13,928 | 14.1 |
| 20 | 15,580 | 16,280 | 5.5 |
| 25 | 14,836 | 15,003 | 15.7 |
| 30 | 14,630 | 13,883 | 11.9 |
| 35 | 15,731 | 14,752 | 17.8 |
| 40 | 14,487 | 13,715 | 16.4 |
| 45 | 13,597 | 17,394 | 17.3 |
| 50 | 14,731 | 11,793 | 18.8 |
| 55 | 13,118 | 18,108 | 32.5 |
| 60 | 16,749 | 14,563 | 42.0 |
| 65 | 15,058 | 10,854 | 42.0 |
| 70 | 15,379 | 16,954 | 53.9 |
| 75 | 0 | 9,864 | 40.1 |
| 80 | 0 | 23,095 | 33.0 |
| 85 | 2,037 | 10,934 | 57.0 |
| 90 | 3,881 | 8,757 | 55.3 |
| 95 | 16,545 | 16,357 | 50.6 |
| 100 | 31,035 | 10,420 | 46.3 |
| 105 | 23,736 | 12,631 | 44.5 |
| 110 | 39,140 | 26,523 | 47.5 |
| 115 | 20,791 | 17,576 | 50.0 |
| 120 | 12,624 | 16,655 | 51.2 |
| 125 | 14,284 | 9,497 | 50.4 |
| 130 | 19,501 | 19,567 | 46.9 |
| 135 | 11,226 | 16,089 | 43.0 |
| 140 | 11,341 | 7,773 | 39.9 |
| 145 | 13,993 | 20,831 | 38.4 |
| 150 | 0 | 16,359 | 36.4 |
| 155 | 7,248 | 10,512 | 32.1 |
| 160 | 13,480 | 6,995 | 27.4 |
| 165 | 25,082 | 26,632 | 23.0 |
| 170 | 23,084 | 0 | 0.0 |
| 175 | 1,701 | 0 | 0.0 |
| 180 | 0 | 0 | 0.0 |
| 185 | 0 | 0 | 0.0 |

- **Restarts took 1.3 to 1.9 times as long as in the first allocation,** at the median, although the hosts took less. The three misses were on machines that lost at most 8%. They fall under `busy-machine-delays-catch-up`, but at the ordinary load of 15,000 a second, with client faults.
  Both the code and the processors differ between the allocations, so the cluster runs do not separate them. On two shared local cores, one of four validators with a million accounts was restarted at 12,000 a second, twice with each commit, alternating.
  It voted after 1.78 and 1.73 s with c3755e9f, and 1.79 and 1.79 s with 4d6a6efb; its state was rebuilt after 0.49 and 0.44 s, against 0.54 and 0.57 s. A transfer cost 7.3 and 6.8 µs, against 7.3 and 7.7. So the processors probably explain most of it.
- The recorder was saturated again, and its p99 was 38 to 51 s from second 120 to 150, when the chain kept up. 2,764 answers were `unknown` without a timeout, and 68,323 with one; each got its outcome at a resend.
- The last row was acknowledged at second 189. The recorder then computed until second 320, against 236 and 221 in the first allocation; untraced.
- In this run and in F8, one validator raised the alarm that blocks are committed without its batches.

### Between continents: commit e782d016

A third allocation with AVX-512 had the global network and one load machine. Each run had a new chain and 15,000 transfers a second for 60 s, from `bench generate --seed 90412`. They ran in the order of the columns.
All model checks passed, and no row was `unknown`. One earlier start failed on a wrong flag before it sent anything.

| | 0.6.0 | 0.5.0 | 0.6.0 | 0.5.0 | 0.6.0 | 0.5.0 |
|---|---|---|---|---|---|---|
| p99, ms | **1441** | 1450 | **1483** | 1820 | **1854** | 1457 |
| p50, ms | 886 | 875 | 888 | 940 | 867 | 878 |
| The worst firm's p99, ms | 1603 | 1622 | 1774 | 2213 | 1956 | 1688 |
| µs of a validator for a transfer | 8.09 | 7.40 | 7.77 | 6.61 | 7.04 | 6.72 |
| Largest validator, MB | 320 | 294 | 313 | 299 | 314 | 315 |
| Taken by the hosts: worst machine; load machine, % | 26; 10 | 27; 7 | 54; 12 | 23; 7 | 20; 9 | 46; 10 |

Both releases miss 1.40 s here, and their ranges overlap. Each has one run near 1.8 s, and those are the two with the least stolen time, so the hosts do not explain them. They were not traced.

## The cost of the fixes

The wait for the main job is within the spread of 0.5.0 on separate machines, and [up to 0.1 s longer](time-table.md#the-main-job-after-the-fixes-of-85a04dce) where 200 validators share one. A transfer takes 9, 18 and 5% more processor time in the three pairs above.
On a busy machine, the new lookups of references took a gateway's p99 at 6,000 payments a second from 1.07 to 1.12 s to 1.14 to 1.16 s, and a file of 10,000 numeric returns from 1.0 to 2.4 s.
Returns with 17-digit ids that end in `000` take 6 to 9 s. On a successor, 100,000 decimal references to `default` take 39 s instead of 8.

## On one machine

| Check | Commit | Result |
|---|---|---|
| 100,000 simulator seeds | b0babb81, e782d016 | None failed |
| The mutation check | b79a723f, e782d016 | All 137 mutants were caught |
| The 20 scenarios, with their default flags | 22644e67 | All passed |
| The 115 reproductions of the bugs of 0.5.0, 13 of them [adapted](replaced-tests.md#the-review-before-release-060) | 33a87e21, e782d016 | 114 hold; [broken-parent-link-names-nobody](bugs/broken-parent-link-names-nobody.md) does not |
| The examples and about 240 documented commands and calls of 0.5.0; 18 upgrades under load; 132 faults on upgraded chains | c3755e9f | [Ten steps were missing](bugs/changelog-omits-breaking-changes.md). The later steps of two examples did not run, because they stop at listed changes |
| Clients' records under faults, forks and wrong clocks, against a second model: 2.4 million rows | c3755e9f, 18141c59 | No loss, double payment or wrong answer. Two resumes after full disks took 6.8 and 10.3 s, which led to two fixes |
| The same by another tester: 312,096 rows | 33a87e21 | Two checks broke. One was the checker's error, and the record passes after its fix. A node that exited on an injected I/O error was not restarted, apparently because the harness waited only 1 s for that exit |
| The same on the release's code, once: 532,281 rows, 547 faults, 61 of 63 promises | e782d016 | No loss, double payment or wrong answer. **Commits once resumed after 5.97 s instead of 5.** A needed validator's disk got space while its node was still stopping, so it waited 2 s for its retry and 3 s for the restart fence. That is open, and has no test of its own |
| The README's two commands, from a fresh clone on two cores, with warm Go caches | 45f21c35, e782d016 | Passed; the tests took 24 minutes |
| `demo` with the installed binary, without a checkout, on two cores | ef90409c | Passed |

That second model is weaker than the documents in two places: it lets a funded row wait behind an older one that is unfunded, and accepts both `revoked` and an open instruction after a void approval.
The rule for oversized snapshot offers and S3 archives had no tester.

## What has no test

Testers saw these once or twice, or only read them.

- With 500 ms fsyncs on links of 6 Mbit/s, two honest firms were demoted, before and after the fix for saturated links.
- A voter that has measured a slow uplink complains of no late block. One did so beside three paused peers on fast links, so faulty peers that stop reading might shield a withholding proposer. Another tester, who paused or throttled two of seven validators, saw no false measurement.
- `TestOverloadCostsOnlyTheExcess/twice` loses a round with 12 of 24 other seeds.
- On a successor, these honest references are refused: `25` after `0.25`; `INV-8 retry` after a failed `INV-8`, if `inv-8` has settled; and a further return with the next 16-digit id.
- In an outage of the archive, `instruction cancel` of a superseded side fails without saying that the trade is still open.
- A crash between the two truncations that release the disk reserve halves it once.
