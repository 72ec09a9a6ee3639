# What a validator spends on a transfer

**Problem.** 0.4.0 spent 5 µs on a transfer at 50 rows a signature, 50 µs at one, and 18 µs where it indexed every firm. The rooflines are 0.75 and
5.5 µs. Cores beyond the third added little. The targets were a third of each cost, 750,000 transfers a second on four validators with
six cores each, and five times the rate of one core.

**Result.** The cost with a full index is a quarter, and 750,000 a second fit the default limits. With one row a signature the cost is a third with AVX-512, and over 40% without.
**Missed:** at 50 rows, a validator that indexes only some firms has about two thirds of the earlier cost; and six cores give 2.7 to 3.0 times the rate of one. [The second pass](#a-second-pass) has the latest figures.

This page covers decoding, the relay's hashing, execution and the trees. The totals include the new reference tables, statement files and signature code.

## Totals

`benchmarks/validator-cost.sh RATE` has UUID references, a million skewed accounts, four skewed firms and the SDK, and checks every answer. Its limit of 50 gives 38 rows a signature.
CPU time is that of the whole process, with the fixed cost of the heights and the page faults of a growing window.

An otherwise idle AMD EPYC of 32 cores **without AVX-512**; 35 s on a young index, which favours 0.4.0. The three loads ran at once on separate cores, and the releases alternated:

| µs a transfer and validator | 0.4.0 | `880fd55b` | Ratio |
|---|---|---|---|
| 20 validators, 30,000 a second | 5.37, 5.16, 5.07 | 3.71, 3.71, 3.82 | 0.72 |
| 20 validators, 4,000 a second, one row a signature | 50.0, 48.4, 47.3 | 24.7, 24.5, 25.0 | 0.51 |
| 4 validators that index everything, 40,000 a second | 19.0, 18.0, 17.3 | 4.67, 4.57, 4.84 | 0.26 |

A devnet of 20 kept no statements in 0.4.0, and does now. On a Xeon with AVX-512, at load averages of 40 to 115, with 4 validators for 30 s:

| µs a transfer and validator | 0.4.0 | `6f4af6e3`, with bundles only | `880fd55b` |
|---|---|---|---|
| 30,000 a second on three cores | 20.0, 20.8, 23.2 | 22.2, 21.7, 24.0 | 5.5, 6.2, 5.5 |
| 2,000 a second on one core, one row a signature | 117, 116, 129 | 73, 75, 83 | 41, 45, 43 |

After 10 million earlier references, one run of 60 s at 40,000 a second took 5.4 µs there. 0.4.0 was not aged.

## Each change by itself

`BenchmarkBlock/accounts=1000000/transfers=30000` runs a block from its bytes to its commit, without signatures. On the busy Xeon, runs of one binary differed by 30%, which hid every
change. So all seven binaries ran **at once on one core**, each reading its own CPU time. Three such runs then agreed within 2%. They share the caches, so the values are higher than those of an idle core.
Mean nanoseconds a transfer; each row adds one change:

| Change | Hash | Decode | Prepare | Execute | Finish | Commit | Sum | Gain |
|---|---|---|---|---|---|---|---|---|
| `6f4af6e3` | 123 | 267 | | 1,151 | 853 | 85 | 2,483 | |
| [Each row is hashed once](hash-once.md) | 89 | 139 | | 1,154 | 860 | 84 | 2,330 | 153 |
| Merkle nodes and keys on 16 lanes | 91 | 151 | | 1,076 | 614 | 83 | 2,019 | 311 |
| Keys, salts and leaves are prepared apart; window tags are compared four at once | 87 | 137 | 652 | 426 | 614 | 83 | 1,999 | 20 |
| Rows are decoded and folded a word at a time | 88 | 111 | 587 | 432 | 611 | 84 | 1,913 | 86 |
| Batch ids, salts and leaves on 16 lanes | 66 | 112 | 328 | 413 | 613 | 84 | 1,615 | 298 |
| Decoding notes plain rows; execution records credit firms | 66 | 114 | 317 | 417 | 595 | 84 | 1,594 | 21 |

Preparation saves little by itself. It enables the lanes, and cuts the serial stage from 1,076 to 426 ns. Leaves are hashed as if each row settled, and again only for the
others. A stage after execution would never hash twice, but needs goroutines that outlive a slice, and finds the rows out of the cache.

These do not show in that benchmark, and only the removed work was measured, in profiles of running validators:

| Change | Work before |
|---|---|
| Statements take both owners from the results | 110 ns a transfer |
| An entry node hashes its lookups on 16 lanes, and overlaps their misses | 41 ns for the tables' keys alone |
| A bundle's batches are looked up together | 420 to 900 ns at one row a signature |
| `Finish` hashes the outcomes, the window entries and the reference logs in parallel | 57 ms in sequence, for a block of 750,000 |

## Scaling

Four validators on the idle EPYC, each pinned to its own cores, and the load on eight more. Goodput counts from the third second, so a draining backlog can lift it above the offer. Runs took 12 to 18 s, and each is listed.

| Cores a validator | Release | Offered a second | Goodput | p99, s | µs a transfer |
|---|---|---|---|---|---|
| 1 | 0.4.0 | 100,000 | 77,000 | 4.6 | 11.9 |
| 6 | 0.4.0 | 180,000 | 185,000 | 1.4 | 16.8 |
| 6 | 0.4.0 | 300,000 | 243,000 | 5.9 | 18.1 |
| 1 | `90acea77` | 400,000 | 337,000 | 6.9 | 2.6 |
| 6 | `90acea77`, after 10 million references; two seeds | 750,000 | 774,000; 774,000 | 1.96; 2.00 | 3.4; 3.5 |
| 6 | `90acea77`, with 2.5 times the work limit | 1,300,000 | 878,000 | 11.2 | 3.7 |
| 6 | `f2f06e33`, one row a signature | 50,000 | 50,000 | 1.2 | 23 |

At 750,000 the p99 comes from the first nine seconds, in which the admission windows open and their backlog drains. Afterwards it is 1.25 to 1.7 s. An earlier build, whose
small reference tables had no filters, spent 1.25 µs a transfer on them. It reached 574,000 there, as the first run on a fresh machine, and 783,000 when offered a million.

A validator that catches up on one-row batches executes 117, 207, 258, 343 and 354 thousand a second on 1, 2, 4, 6 and 8 cores. With two jobs, 0.4.0 had stopped at 82,000 on a Xeon.

Five times the rate of one core would be 1.7 million. At 878,000 the validators used 3.7 to 4.8 of their cores and the load 4.5 of its 8, and the largest firm, with 48% of the rows, lagged most.
**That limit was not isolated then.** The candidates were that firm's single entry node and client, and the proposer's budget, which counts the time in which any job runs and so does not see idle cores.
The serial stage takes 0.4 µs, which allows 2.5 million.

## Distance to the roofline

Nanoseconds a transfer, from `perf` on all validators of the EPYC, at `f2f06e33` and `90acea77`:

| Stage | 20 validators, 30,000 a second | 4 validators, 750,000 a second | Roofline, with AVX-512 |
|---|---|---|---|
| Accounts tree | 469 | 104 | 200 |
| Execution, with the outcome tree's nodes; `Finish` | 376 | 443 | 180 |
| Preparation, decoding and batch ids | 368 | 498 | 180 |
| Ed25519 | 301 | 270 | 90 |
| Peer links, relay and mempool | 367 | 284 | 70 |
| Log and snapshots | 123 | 53 | 40 |
| Reference tables and statements | 214 | 640 | |
| API, bundler and proofs | 135 | 296 | |
| Garbage collection | 93 | 238 | |
| BLS, consensus, Go's scheduler and the rest | 710 | 257 | |
| Sum | 3,170 | 3,100 | 750 |

The stages that the roofline covers are at 2.6 and 2.2 times it. No stage dominates any more. At 30,000 a second the largest part is the fixed cost of a height, about 21 ms,
with some 200 messages and 670 goroutine wake-ups. The next is the accounts tree, which needs about seven hashes for a transfer. At one row, Ed25519 takes 7.3 of 20.7 µs without
AVX-512, and the fixed cost about 5.8.

## Tried or considered, and not kept

| Option | Result |
|---|---|
| Huge pages for the accounts, the tree and the window | 45 ns in the benchmark. In one cluster with half of the validators changed, 80 of 4,800. Too little for [what they cost in memory](memory.md) |
| `PREFETCHT0` between the passes of the lanes, for the tree's siblings, and a cheaper leaf encoding | 15 to 25 ns; prefetching for the commit lost 7. Nothing in the cluster |
| Salts from AES | [About 20 ns](hash-once.md#salts-and-leaves-keep-their-format), estimated |
| A tree of arity 4 | 14% fewer compressions, by counting, for a migration and new verifiers |
| Moving busy accounts next to each other in the tree | A quarter fewer hashes, by counting, and no verifier would change. But an account's index would reveal its activity |
| Decoded rows in memory that the collector does not scan | A retained reference could outlive its bytes |

**Wrong guesses.** That cache misses were the tree's cost: hashing is over half of it. That a lookup's buffers stayed on the stack: they escaped through the hash function,
and one call a row allocated 2.7 GB in ten seconds. Only a profile of a running node showed that. And that the log write, at 390 ns in one profile, was the log's fault: the virtual machine
was supplying fresh pages, and the same write takes 50 to 80 ns otherwise.

## A second pass

**Problem.** Three targets were still missed: 3.7 µs against 1.7, 24.7 against 17.7, and a growth of 2.6 against 5. Profiles of 20 validators on the Xeon were flat at 50 rows. At one row
they had many small allocations and single hashes for each batch.

### Each change by itself

Builds were compared at once on the same cores, where nothing else is stated.

| Change | Method | Before | After |
|---|---|---|---|
| The challenge is reduced by words, in variable time, and table entries are selected eight digits at once | Lowest ns a signature of `BenchmarkVerify`, alternating: IFMA; AVX2 | 2,085; 4,852 | 1,903; 4,525 |
| A bundle's batches share three allocations, and a sort finds repeated ones | `BenchmarkBlock` changed to one row a batch, ns, two runs | 476, 547 | 334, 395 |
| The relay reuses its lists of batches | The same | 358, 363 | 287, 318 |
| Salt seeds on 16 lanes | The same, for all preparation | 506, 525 | 396, 437 |
| The verifier hashes its digests on 16 lanes, and reuses its lists and messages | Its time outside Ed25519, from one profile each | 728 | 505 |
| **All of these** | 12 validators at one row a signature, µs, two runs | 25.2, 24.2 | 23.3, 22.3 |
| Statements skip the rows between two firms that the node does not keep | One profile each, with four firms, ns | 106 | 68 |
| The block budget counts idle cores | Work that it allowed on six cores, under load; see below | At most 1.6 million | 1.3 to 2.5 million |

The budget had charged a block for all time in which any job ran. From four cores on, it now charges the time of execution plus that of the jobs divided by half of the cores, if that is less.
Its own gain in goodput is **not known**: the one run without it reached 583,000 a second, against 937,000 with it, but was also the first on a fresh machine, whose host was busy.

### Tried, and not kept

| Option | Result |
|---|---|
| Profile-guided optimization, with the profiles of both loads | 4.51 and 4.36 µs against 4.29 and 4.24; at one row, 23.6 against 22.8. The hot code is assembly or waits for memory |
| Huge pages, requested only while an array is first touched | 90 ns of 1,770 in `BenchmarkBlock`, and no advice outlives the array. But a state of a million accounts took 0.79 s instead of 0.32 s to build, which a restart cannot afford |
| Account leaves without a copy of their records | 4 ns |
| A collection every 6 s instead of 3 | 1.3 to 2.5% in three pairs, for 344 MB instead of 318 |
| Reserving a statement buffer at once | Its growth had been 42 of the 181 MB that a step to 80,000 a second first touches. The sum stayed at 179: the collector's goal decides it, and other allocations took those pages |
| A whole slice's keys on a second core, joined before the balances | The serial stage took 338 to 446 ns against 384 to 440. The waiting goroutine probably resumes on the other core, without its cache |
| Keys on a second core, a run of 256 rows ahead (commit `c11edc03`) | 274 to 302 ns against 321 to 366, on busy cores, for 35 ns more in all, and a spin loop. Reverted, because that stage does not limit the rate yet. It was not run in a cluster |

### Totals

`45a4393e`, alternating with 0.4.0, with every answer checked. First 20 validators and the load on six cores of the Xeon, with AVX-512, for 30 s at load averages of 40 to 76:

| µs a transfer and validator | 0.4.0 | `45a4393e` | Ratios |
|---|---|---|---|
| 30,000 a second | 6.77, 6.00, 6.21 | 3.90, 4.00, 4.15 | 0.58 to 0.67 |
| 4,000 a second, one row a signature | 61.9, 54.1, 61.7 | 20.1, 18.8, 19.7 | 0.32 to 0.35 |

One earlier pair under `GODEBUG=cpu.avx512f=off` gave 5.51 and 4.06 µs, and 60.4 and 25.8. The only run of these changes on the EPYC lost much of its time to the host, and took 4.8 and 30.4 µs.

Then four validators on the idle EPYC, on a young index. The runs at 1,300,000 had `max_block_work=3000000`, 128 MiB and one load process for each firm, and took 12 s; the others took 9 s.

| Cores a validator | Release | Offered a second | Goodput, thousands | p99, s | µs a transfer |
|---|---|---|---|---|---|
| 1 | 0.4.0 | 110,000 | 107, 107, 84 | 2.2 to 2.8 | 9.6 to 10.4 |
| 6 | 0.4.0 | 280,000 | 269, 219, 260 | 2.6 to 3.2 | 13.0 to 13.6 |
| 1 | `45a4393e` | 420,000 | 374, 367, 380 | 3.8 to 5.1 | 2.5 to 2.8 |
| 6 | `45a4393e` | 1,300,000 | **1,132, 1,044, 1,011** | 7.6 to 11.9 | 3.5 to 3.8 |

The run at 750,000 a second with the default limits was not repeated.

### What remains

**The rate.** The serial stage is not the limit: it is busy for less than half of a second, and the validators used 3.1 to 4.2 of their cores. The three smaller firms had a p99 of 1.7 to 2.1 s, once 4.1 s. Only the
largest fell behind, at 7.9 to 12.6 s. It offers 620,000 rows a second through one client and one entry node, whose admission window opens over the first seconds, and whose payment slots were busy for 1.5 to 1.8 s of their 3 a height.
Which of those three binds was not isolated. With one load process for all firms, every firm had a p99 above 6 s, so the earlier 878,000 was probably the limit of that process's one submitting goroutine.

Five times cannot be reached by scheduling alone. A transfer costs 2.5 µs on one saturated core and 3.6 on six, where the index is also four times as large. Six full cores would give 4.2 times.

**The cost.** Nanoseconds a transfer at 30,000 a second, from a profile on the Xeon before this pass, which changed them by about 3%:

| Stage | Now | Roofline | What would lower it |
|---|---|---|---|
| Accounts tree, with its commit | 510 | 200 | Fewer hashes, so another format. Storing the leaves would save an estimated 55 ns for 32 MB |
| Execution, window and reference digests | 480 | 180 | About half is cache misses |
| Preparation, decoding and batch ids | 530 | 180 | Half is hashing at the kernel's limit |
| Ed25519 | 220 | 90 | Larger calls |
| Peer links, relay, mempool and log | 640 | 110 | Fewer messages: a height has 145 each way |
| BLS | 300 | | Fewer than four calls a height |
| Go's scheduler and monitor thread | 330 | | Fewer than 660 wake-ups a second |
| Indexes, API, collection and the rest | 770 | | |

The rows without a roofline sum to 1.4 µs, so 1.7 needs changes of the protocol and the formats.

**Wrong guess:** that some one stage was serial. Two changes that shortened execution were built before a run showed the latency of each firm.

## Memory

The largest resident size, with a full window and at least one snapshot, on the Xeon:

| Accounts | Transfers a second | Validators | Duration | MB | Limit |
|---|---|---|---|---|---|
| 1 million | 15,000 | 4 | 300 s | 318 | 400 |
| 10 million | 100,000 | 1, which is also the entry node of every row | 210 s | 1,831 | 2,500 |

Longer runs were not made. The window needs about 4 GB for each million transfers a second.
