# What a validator spends on a transfer

**Problem.** 0.4.0 spent 5 µs on a transfer at 50 rows a signature, 50 µs at one, and 18 µs where it indexed every firm. The rooflines are 0.75 and
5.5 µs. Cores beyond the third added little. The targets were a third of each cost, 750,000 transfers a second on four validators with
six cores each, and five times the rate of one core.

**Result.** The cost with a full index is a quarter, and 750,000 a second fit the default limits. **Missed:** where a validator indexes only some firms, the costs are 72% and
51% of the earlier ones; and six cores give 2.6 times the rate of one.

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
**That limit was not isolated.** The candidates are that firm's single entry node and client, and the proposer's budget, which counts the time in which any job runs and so does not see idle cores.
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

## Memory

The largest resident size, with a full window and at least one snapshot, on the Xeon:

| Accounts | Transfers a second | Validators | Duration | MB | Limit |
|---|---|---|---|---|---|
| 1 million | 15,000 | 4 | 300 s | 318 | 400 |
| 10 million | 100,000 | 1, which is also the entry node of every row | 210 s | 1,831 | 2,500 |

Longer runs were not made. The window needs about 4 GB for each million transfers a second.
