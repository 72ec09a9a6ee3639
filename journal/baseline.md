# The baseline, and 200 validators on one machine

The tag `baseline` is commit `8d4931a6c44b55f96965a99e096a461aae46eabe`, the first that ran the whole path from
the SDK to a verified receipt. All runs here use `benchmarks/one-machine.sh CASE SEED` on an otherwise idle
virtual machine with 32 AMD EPYC cores and one disk: 200 validators, a million accounts, 15,000 transfers a
second for 60 s, default settings. In every run each row got a receipt and the ledger model agreed.

## Alternating comparison

Case `steady`, in the order run. `BIN_DIRECTORY` selects the baseline's binaries. Latencies are in ms.

| Seed | Commit | p50 | p99 | Slowest | Cores a validator | Largest RSS, MB | Lost rounds |
|---|---|---|---|---|---|---|---|
| 1 | baseline | 910 | 1,455 | 1,742 | 0.096 | 251 | 0 |
| 1 | 457e48c | 904 | 1,419 | 1,517 | 0.087 | 256 | 0 |
| 2 | baseline | 877 | 1,434 | 1,794 | 0.092 | 254 | 0 |
| 2 | 457e48c | 887 | 1,391 | 1,467 | 0.085 | 263 | 0 |
| 3 | baseline | 896 | 1,422 | 1,673 | 0.096 | 252 | 1 |
| 3 | 457e48c | 884 | 1,398 | 1,489 | 0.083 | 266 | 0 |

The baseline already met the target of 2 s. Since then CPU fell by 10% and the slowest transfer by 0.2 to 0.3 s,
and memory rose by 4%. The gain in p99, 2%, is no larger than the baseline's own range. One second of the p99 is
the block interval.

## The burst missed its target up to 457e48c

Case `burst` sends 50,000 a second from 20 s to 30 s. The target is a p99 of 3 s. "Fresh" marks a run that
was probably the first to touch much of the virtual machine's memory.

| Commit | Seed | Threads a validator | Fresh | p99, s | Lost rounds | RSS, MB | System time in the burst |
|---|---|---|---|---|---|---|---|
| b50dc0f | 1 | 2 | Partly | 11.5 | 0 | 379 | |
| 7d11d0f, profiled | 1 | 2 | Yes | 20.2 | 6 | 502 | 14 to 71% |
| 1fa7dc0 | 1 | 2 | Partly | 49.1 | 23 | 666 | 19 to 47% |
| 1fa7dc0, profiled | 1 | 1 | No | 2.5 | 0 | 310 | 8 to 11% |
| 457e48c | 1 | 1 | Yes | 10.5 | 0 | 359 | |
| 457e48c | 2 | 1 | No | 5.0 | 0 | 318 | |
| 457e48c | 2 | 2 | No | 5.3 | 0 | 303 | |
| 457e48c | 3 | 1 | No | 5.4 | 0 | 323 | |

The cause is CPU. 200 validators have 0.16 cores each, and even the best run left only 3 to 10% of the machine
idle. A validator then used 0.139 cores: execution 24%, Ed25519 23%, code outside Go (probably the SHA-256
assembly) 13%, Merkle trees and commit 11%, decoding 5%, BLS 5%. Any further cost becomes a backlog. The system
time is most likely page faults: it rose with the resident size, and the profile charges it to the code that
writes new memory.

| Change | Reason | Effect |
|---|---|---|
| Resize the reference window only 12 heights before it fills (1fa7dc0) | Three heights of the burst made every validator build a table for a whole window at that rate: 15% of the profile | The rebuild left the top of the profile. Alone it did not prevent the worst run |
| One thread a validator above four validators a core (457e48c) | Context switches | 4% less CPU in one pair of runs |
| Timeouts that grow with the previous height's duration (ebada13) | A lost round discards the work on its block, and the next block is larger | No run after it lost a round. Not measured by itself |

Wrong guess: the step from 49.1 s to 2.5 s looked like the effect of the single thread. The pair with seed 2
shows that it was not; the slow run had probably touched the memory for the fast one.

Not tried by then: merging the scalars of equal public keys in a batch verification, which would halve its
multiplication (13% of the profile); reusing the buffers of decoded blocks and overlays; and limiting a block to
what the validators recently executed in one interval.

## The evidence flood

| Commit | Change | Rise in p99 |
|---|---|---|
| b50dc0f | | 18% |
| 1fa7dc0 | Paced verification; two threads, fresh machine | 68% |
| 457e48c | One thread, used machine | 6.4% and 5.8% |

No run lost a round. The remaining rise is in the flood's first 4 s, while the offenses are verified and committed.

## The burst after the CPU work

Case `burst`, seeds 1 to 3, the two commits alternating. No run lost a round. A signature covered 23 transfers on
average, and during the burst the machine spent 86% in user time and 10% in system time.

| Commit | p99 with seed 1, ms | Seed 2 | Seed 3 |
|---|---|---|---|
| e8c8109 | 12,021 (fresh) | 4,509 | 5,749 |
| 550e5c4 | 3,385 | 3,063 | 3,981 |

## 8c499a4 against the baseline

All 15 runs, in the order run on one machine. No transfer was refused or unanswered. Latencies are in ms.

| Seed | Commit | Case | p50 | p99 | Slowest | Cores a validator | Largest RSS, MB | Transfers a signature | Lost rounds |
|---|---|---|---|---|---|---|---|---|---|
| 11 | baseline | `steady`, fresh | 1,059 | 4,477 | 5,569 | 0.109 | 265 | 17.7 | 3 |
| 11 | 8c499a4 | `steady` | 906 | 1,425 | 1,535 | 0.083 | 216 | 19.1 | 0 |
| 11 | 8c499a4 | `faults` | 882 | 1,413 | 1,737 | 0.084 | 236 | 19.1 | 1 |
| 11 | 8c499a4 | `burst --max-batch 90` | 1,060 | 2,115 | 2,406 | 0.088 | 287 | 26.7 | 0 |
| 11 | 8c499a4 | `burst` | 1,080 | 2,712 | 3,149 | 0.087 | 269 | 22.7 | 0 |
| 12 | baseline | `steady` | 854 | 1,364 | 1,686 | 0.090 | 256 | 16.4 | 0 |
| 12 | 8c499a4 | `steady` | 871 | 1,395 | 1,500 | 0.079 | 219 | 18.8 | 0 |
| 12 | 8c499a4 | `faults` | 842 | 1,355 | 1,537 | 0.079 | 233 | 18.6 | 0 |
| 12 | 8c499a4 | `burst --max-batch 90` | 1,064 | 2,143 | 2,645 | 0.086 | 261 | 26.5 | 0 |
| 12 | 8c499a4 | `burst` | 1,070 | 2,168 | 2,545 | 0.089 | 274 | 22.7 | 0 |
| 13 | baseline | `steady` | 867 | 1,373 | 1,638 | 0.092 | 256 | 16.8 | 0 |
| 13 | 8c499a4 | `steady` | 849 | 1,350 | 1,541 | 0.076 | 215 | 18.8 | 0 |
| 13 | 8c499a4 | `faults` | 848 | 1,352 | 1,587 | 0.080 | 231 | 19.0 | 1 |
| 13 | 8c499a4 | `burst --max-batch 90` | 1,044 | 2,223 | 2,756 | 0.086 | 266 | 27.1 | 0 |
| 13 | 8c499a4 | `burst` | 1,141 | 3,655 | 4,587 | 0.090 | 282 | 22.3 | 0 |

- **Steady.** With seeds 12 and 13, CPU fell by 12 and 17% and memory by 14 and 16%; p99 is unchanged. The pair
  with seed 11 shows no gain of the code: only the baseline ran on a fresh machine, and its virtual CPUs waited
  109 s for the host, against 2 to 3 s in its other runs.
- **Burst.** With `--max-batch 90` all three runs meet the 3 s. With the default of 50 two do, and seed 13 misses.
  The target allows an average of 50 transfers a signature; the averages above are over the whole run, and the
  average within the 10 s of the burst was not measured. No burst ran on a fresh machine.
- **Faults.** The 20 restarted validators voted after 3.8 to 4.7 s, 3.6 to 3.7 s and 3.6 to 3.8 s, and the wiped one
  after 5.2, 4.4 and 4.6 s.

## Scenarios at 8c499a4

All 12 runs passed with `--enforce-targets`, on a second machine whose first run was `equivocation`.

| Scenario | Seed | p99 before, ms | p99 with the fault, ms | Rise | Lost rounds | Offenses committed | Within, heights |
|---|---|---|---|---|---|---|---|
| `evidence-flood` | 11 | 1,324 | 1,319 | -0.4% | 0 | 373 | 2 |
| `evidence-flood` | 12 | 1,292 | 1,296 | 0.3% | 0 | 337 | 3 |
| `evidence-flood` | 13 | 1,306 | 1,265 | -3.2% | 0 | 439 | 2 |
| `partition-return` | 11 | 1,307 | 1,274 | -2.5% | 0 | 23 | 4 |
| `partition-return` | 12 | 1,284 | 1,271 | -1.0% | 0 | 20 | 3 |
| `partition-return` | 13 | 1,265 | 1,311 | 3.6% | 0 | 22 | 3 |

A flood of a million permutations cost a node at most 147 signature checks, 29 kB stored, 1.7 MB sent and 4.1 MB
received. The conflicts among 25,160 to 25,166 old votes were proved 3.6, 3.6 and 2.7 s after the return.

The other six ran once each. Their p99 includes the staged fault and has no target.

| Scenario | Seed | Faulty validators | Result | p99, ms |
|---|---|---|---|---|
| `equivocation` | 11 | 92 | 40% of the power named, in 16 ms by a stalled node and 61 ms by a running one; two receipts name 39% | 6,306 |
| `amnesia` | 11 | 92 | An unattributed fork in 14 and 8 ms; two receipts name 37% | 2,007 |
| `lunatic` | 12 | 126 | 45 to 47% named in 14 to 101 ms and committed within 2 heights; 126 validators removed | 3,343 |
| `forward-lunatic` | 12 | 126 | 43 to 46% named, in 12 ms by a stalled node; the deferred evidence committed within 1 height | 2,929 |
| `fork-descendants` | 13 | 102 | 578 pairs of commits name only faulty validators; 1,669,048 pairs of honest statements name no honest one | 3,892 |
| `evidence-censorship` | 13 | 24 | 25 omissions, 19 blocks refused; committed after 6 heights | 7,065 |

## The burst at 6b722fe

Case `burst` with default flags. The two builds of a machine alternated, the left one first. Each cell is the p99 in ms,
and in parentheses the seconds that the virtual CPUs waited for the host during the run. Every row got a receipt, and
the ledger model agreed.

| Machine | Seed | e43b544 | With timer slack, fewer small rounds and node runs |
|---|---|---|---|
| A | 11 | 6,967 (11), fresh | 2,459 (3) |
| A | 12 | 2,209 (4) | 3,121 (9) |
| A | 13 | 4,160 (7) | 4,029 (16) |

| Machine | Seed | Without `SCHED_BATCH` | With it |
|---|---|---|---|
| B | 11 | 123,452 (2,900) | 12,126 (916) |
| B | 12 | 13,913 (896) | 6,676 (655) |
| B | 13 | 3,905 (47) | 2,152 (1) |
| C | 10 | 8,251 (22), fresh | **1,980** (9) |
| C | 11 | 1,777 (8) | **1,781** (7) |
| C | 12 | 2,618 (17) | **2,246** (23) |
| C | 13 | 3,299 (76) | **2,460** (14) |

Machine C ran cdd7455, without and with the change of 6b722fe. That commit also has work on the index, the API and consensus,
so the step from A to C has many causes. Machine B ran an intermediate build with `chrt`. Its host took up to two thirds of
the CPU, and less with each run, so its pairs compare nothing.

**The target is met on a used machine with a quiet host, and missed on a fresh one,** where the burst spent 23 to 47% in
system time. No run with `SCHED_BATCH` was fresh. The burst still leaves only 2 to 21% of the machine idle.

### Each change by itself

Two clusters ran one workload at the same time on a shared machine. Figures are the validators' CPU seconds, without / with the
change. "Burst" is 8 validators a cluster, both on the same four cores, for 3 s at 15,000/s and 7 s at 50,000/s.

| Change | Workload | Pairs | Kept |
|---|---|---|---|
| Timer slack of 1 ms | 4 validators, 200/s, 100 ms blocks | 7.0 / 5.8, 6.5 / 5.5, 6.2 / 5.4, 6.3 / 4.7 | Yes |
| The same | 10 validators, 5,000/s, 200 ms blocks | 15.9 / 15.1, 17.2 / 16.1 | |
| The same for the monitor thread only | The same | 16.8 / 14.7, 17.4 / 15.8; against the whole process 15.8 / 16.3, 15.3 / 15.3 | No; it needs a privilege |
| 3 ms instead of 1 ms | Burst | 12.2 / 12.3 | No |
| [Fewer small jobs](sdk-batching.md#fewer-small-jobs) | 8 validators, 40 firms, 15,000/s | 23.6 / 20.8, 19.7 / 18.3, 24.0 / 22.6 | Yes |
| [Changed tree nodes in runs](ledger-state.md#buffers-in-a-burst) | Burst | 14.2 / 14.1, 12.9 / 13.5, 13.0 / 12.4 | Yes, for memory |
| [Small pages for an execution's buffers](ledger-state.md#buffers-in-a-burst) | Burst | 16.4 / 15.2, 15.3 / 15.4, 15.3 / 14.3, 13.3 / 12.7 | Yes |
| Profile-guided optimization | Burst | 17.3 / 17.4, 15.6 / 15.9, 16.0 / 14.9, 15.1 / 14.8, 15.1 / 15.5, 15.6 / 14.9 | No |
| `GOGC=80` | Burst | 13.1 / 13.2, 12.9 / 13.5, and 25 MB more | No |

- **Timer slack.** `perf` showed 6% in the Go runtime's monitor thread, which sleeps 20 us 50 times after each wake-up.
  With 20 validators at 15,000/s, run in turn, the slack lowered the cores a validator from 0.098 and 0.092 to 0.087 and 0.082 with one
  thread, and from 0.099 and 0.110 to 0.086 and 0.091 with two. On machine A, context switches outside the burst fell from 145,000 to
  62,000 a second. Its price is that a timer, or the handover of a processor whose thread blocks, can be 1 to 2 ms later; p50 still fell
  in every pair. Wrong guess: that it would cure the burst. A saturated validator rarely goes idle.
- **`SCHED_BATCH`** stops a waking thread from preempting another validator. Context switches in the burst fell from about 85,000 to
  51,000 a second, and the mean time to the confirm certificate from 272, 298 and 347 ms to 242, 290 and 282 ms. The gain in p99 is within
  the range of the runs without it. Only a devnet with more than four nodes a core uses it.
- **Profile-guided optimization** used 30 s of 10 validators and the SDK, half of it at 50,000/s. It gained 1% on average, probably because over a
  third of the time is in assembly and much of the rest in cache misses. It recompiles every dependency, which took 350 CPU seconds.

What remains in a burst, without API and index work: Ed25519 of slices 21%, execution 26% (outcome leaves 9%), the accounts tree 15%,
page faults 8% before the small pages, decoding 5%, writing slices 4%, the collector 3%.

## c398037 against the baseline

All 14 runs with default flags, in the order run; none was repeated. The last row is the first run of a second machine.
The two fresh runs were declared as warm-ups beforehand. No transfer was refused or unanswered, and the ledger model
agreed. Latencies are in ms. Steal time is the sum that the 32 virtual CPUs waited for the host during a run of about 90 s.

| Seed | Commit | Case | p50 | p99 | Slowest | Cores a validator | Largest RSS, MB | Transfers a signature | Lost rounds | Steal time, s |
|---|---|---|---|---|---|---|---|---|---|---|
| 40 | c398037 | `burst`, fresh | 1,797 | 11,203 | 12,138 | 0.096 | 289 | 28.0 | 0 | 317 |
| 41 | baseline | `steady` | 1,040 | 2,070 | 2,682 | 0.098 | 299 | 16.8 | 0 | 313 |
| 41 | c398037 | `steady` | 794 | 1,322 | 1,474 | 0.067 | 226 | 21.5 | 0 | 59 |
| 41 | c398037 | `faults` | 809 | 1,331 | 1,502 | 0.073 | 232 | 21.5 | 0 | 43 |
| 41 | c398037 | `burst` | 1,156 | 3,248 | 3,622 | 0.084 | 289 | 25.7 | 0 | 117 |
| 42 | baseline | `steady` | 895 | 1,422 | 1,758 | 0.095 | 253 | 16.7 | 0 | 72 |
| 42 | c398037 | `steady` | 810 | 1,326 | 1,426 | 0.069 | 226 | 21.3 | 0 | 60 |
| 42 | c398037 | `faults` | 774 | 1,769 | 2,181 | 0.067 | 245 | 21.5 | 1 | 9 |
| 42 | c398037 | `burst` | 1,019 | 2,362 | 2,590 | 0.079 | 292 | 25.8 | 0 | 6 |
| 43 | baseline | `steady` | 1,102 | 1,824 | 2,138 | 0.101 | 264 | 17.2 | 0 | 425 |
| 43 | c398037 | `steady` | 853 | 1,356 | 1,475 | 0.070 | 226 | 21.5 | 0 | 141 |
| 43 | c398037 | `faults` | 869 | 1,438 | 1,782 | 0.074 | 248 | 22.0 | 0 | 186 |
| 43 | c398037 | `burst` | 1,278 | 5,154 | 5,814 | 0.087 | 295 | 26.7 | 0 | 207 |
| 44 | c398037 | `burst`, fresh | 1,298 | 8,152 | 8,866 | 0.096 | 313 | 26.4 | 0 | 92 |

- **Steady.** All three runs are below 1.4 s. Only the pair with seed 42 had similar steal time: there p99 fell by 7%, CPU by
  27% and memory by 11%. In the other two pairs the baseline had three to five times the steal time, so they overstate the gain.
- **Burst. The target of 3 s is missed in two of three runs on a used machine, and in both fresh runs.** On the used machine
  p99 rose with the steal time, and the only run on a quiet host met the target. Each fresh run spent 426 s in system time,
  against 126 to 166 s for the other bursts.
- **Faults.** All three runs meet the 3 s. The 20 restarted validators voted after 3.4 to 4.2 s, 2.5 to 3.6 s and 4.3 to 5.8 s,
  and the wiped one after 4.9, 3.8 and 6.9 s.

## Scenarios at c398037

All 12 runs passed with `--enforce-targets`, on the second machine after its burst. Scenarios use 10,000 accounts.

| Scenario | Seed | p99 before, ms | p99 with the fault, ms | Rise | Lost rounds | Offenses committed | Within, heights | Steal time, s |
|---|---|---|---|---|---|---|---|---|
| `evidence-flood` | 41 | 1,283 | 1,292 | 0.7% | 0 | 403 | 2 | 140 |
| `evidence-flood` | 42 | 1,246 | 1,227 | -1.6% | 0 | 385 | 2 | 4 |
| `evidence-flood` | 43 | 1,222 | 1,214 | -0.7% | 0 | 373 | 2 | 2 |
| `partition-return` | 41 | 1,231 | 1,219 | -1.0% | 0 | 17 | 3 | 10 |
| `partition-return` | 42 | 1,222 | 1,255 | 2.6% | 0 | 23 | 3 | 4 |
| `partition-return` | 43 | 1,217 | 1,240 | 1.9% | 0 | 21 | 3 | 7 |

A flood of a million permutations cost a node at most 137 signature checks, 30 kB stored, 1.7 MB sent and 4.1 MB
received. The conflicts among 25,160 to 25,172 old votes were proved 3.7, 3.8 and 3.6 s after the return.

The other six ran once each. Their p99 includes the staged fault and has no target.

| Scenario | Seed | Faulty validators | Result | p99, ms | Steal time, s |
|---|---|---|---|---|---|
| `equivocation` | 41 | 109 | 39% of the power named, in 9 ms by a stalled node and 10 ms by a running one; two receipts name 40% | 3,252 | 1 |
| `amnesia` | 41 | 109 | An unattributed fork in 7 and 45 ms; two receipts name 35% | 1,661 | 1 |
| `lunatic` | 42 | 123 | 49% named in 13 to 243 ms and committed within 2 heights; 123 validators removed | 3,855 | 1 |
| `forward-lunatic` | 42 | 123 | 47 to 48% named, in 9 ms by a stalled node; the deferred evidence committed within 1 height | 3,465 | 0 |
| `fork-descendants` | 43 | 96 | 40% named in 11 ms; 618 pairs of commits name only faulty validators; 1,797,499 pairs of honest statements name no honest one | 2,891 | 3 |
| `evidence-censorship` | 43 | 23 | 25 omissions, 19 blocks refused; committed after 6 heights | 6,219 | 33 |

## A profile of the burst at c398037

Seed 45, on a third machine that had run other work for two hours, but no cluster of 200: p99 11,155 ms and two lost rounds, with 20
validators profiled. So a machine need not be new to be slow. During the burst it spent 57% in user time, 33% in the kernel and 7% stolen,
and wrote 337 MB a second. A validator used 0.134 cores: execution 28%, Ed25519 21%, decoding and the log 14%, the roots 12%, garbage collection 3%.
The kernel's share is probably the first touch of heap and page cache; that was not traced. Not tried: reusing the buffers of decoded blocks,
and evicting the log's synced pages.
