# The figures of 0.2.0

These are from a local network with 60,000-byte packets and BBR, which hid the cost of idle links.

Latency runs from a transfer's scheduled time to its verified receipt, open loop. Every status and final balance is checked
against an independent ledger model. Workloads have a million skewed accounts, 40 skewed firms, unequal power, 1% of rows in
atomic groups, and busy seconds about 30% above the mean. Settings are the defaults, with fsync, TLS, signature checks and
reference checks on. Runs last 60 s, with at most 50 transfers under one signature, unless stated.

```sh
zuvaro bench generate --out workload --seed 1 [--validators N] [--rate R]
zuvaro bench run --workload workload --out run [--devnet DIR] [--max-batch N]
```

[cli.md](../docs/cli.md) shows how to spread a devnet over machines. `benchmarks/one-machine.sh` runs the one-machine rows.
Figures are from commit `c398037`, unless stated. Two cases miss their targets: [a burst on one machine](#the-burst) and
[a restart of all machines](#recovery).

## 40 machines

200 validators, 5 on each of 40 virtual machines with 4 AMD EPYC cores, and one load machine with 8. The machines share hosts
and talk through tunnels, and their speed varies. The three runs of a row used three such clusters and three seeds.

| Load | p99 of each run, ms | Worst | Target | Cores a validator |
|---|---|---|---|---|
| 15,000/s | 1,224†, 1,125, 1,116 | **1.22 s** | 1.25 s | 0.090 (target 0.14) |
| 15,000/s, all validators of 4 machines killed at a peak | 1,279†, 1,114, 1,118; slowest 1.70 s | **1.28 s** | 1.5 s; 3 s | 0.088 |
| 15,000/s, 4 machines paused for 20 s | 1,552†, 1,115, 1,140; slowest 1.70 s | **1.55 s** | | 0.085 |
| 15,000/s, 4 sites 40 ms apart | 1,277, 1,296, 1,306 | **1.31 s** | 1.4 s | |
| 15,000/s, `--block-interval 100ms` | 299, 301, 338 | **0.34 s** | 0.45 s | |
| 150,000/s on a new chain, 34 transfers a signature | 1,402†, 1,531, 1,532 | **1.53 s** | 2 s | 0.402 |
| 15,000/s, one signature a transfer | 2,692†, 1,340, 1,245; the first again from another load machine: 1,258 | **2.69 s**†, otherwise 1.34 s | 2 s | 0.374 |
| 20,000/s, one signature a transfer | 5,149†, 1,458, 1,334 | **5.15 s**†, otherwise 1.46 s | | 0.468 |

† This cluster's load machine lost 1,655 CPU seconds to its host, and the other two 92 and 164. Latency includes that delay,
and one such run missed its target.

- At 150,000/s a validator used up to 712 MB, and 2.7 us a transfer against a roofline of 1.9. On this code that rate has run for 60 s only.
- At 200,000/s (commit `291c8e3`, one run of 30 s) the cluster executed 181,000/s with a p99 of 7.0 s.
  [The largest firm's machine is the limit](block-streaming.md#above-150000s).
- A commit certificate is 207 bytes and takes one pairing check.

### 30 minutes

One run of 27 million transfers at 15,000/s, through snapshots and two epoch changes (`--epoch-length 900`). Its p99 was 1,115 ms
and its slowest transfer 1,410 ms, at 0.082 cores a validator.

| Minutes | 0-5 | 5-10 | 10-15 | 15-20 | 20-25 | 25-30 |
|---|---|---|---|---|---|---|
| Mean of each second's p99, ms | 1,115 | 1,108 | 1,101 | 1,109 | 1,104 | 1,095 |
| Mean resident size, MB | 226 | 250 | 254 | 256 | 256 | 256 |
| Largest resident size, MB (target 400) | 286 | 302 | 310 | 310 | 312 | 313 |

### Where the time goes

Means over the validators in the third run, from the block's own time. `bench run` writes them to `costs.csv`.
[journal/critical-path.md](critical-path.md) compares them with the roofline.

| Load | Proposal | Checked | Polka | Lock synced | Commit certificate | Commit synced | Confirm certificate |
|---|---|---|---|---|---|---|---|
| 15,000/s | 13 ms | 28 ms | 50 ms | 52 ms | 69 ms | 74 ms | 88 ms |
| 150,000/s | 27 ms | 95 ms | 127 ms | 131 ms | 157 ms | 197 ms | 231 ms |

### CometBFT and the baseline

Both ran on the same three clusters, after the 15,000/s rows above. CometBFT v0.40.0 had an empty application and was tuned (peer
degree about 5, no indexer or recheck, 8 MiB blocks). A transaction held 50 transfers of our size, 41 bytes, and was submitted inside
the node's process. It checks no signature, keeps no state and gives no receipt.

| System | Load | p99 of each run, ms | Cores a validator |
|---|---|---|---|
| Our [baseline](baseline.md), `8d4931a` | 15,000/s | 1,296†, 1,172, 1,165 | 0.118 |
| CometBFT, `timeout_commit` 550 ms | 15,000/s | 1,703, 1,553, 1,530 | 0.285 |
| CometBFT, 100 ms | 30,000/s for 50 s | 1,887 | 0.395 |
| CometBFT, 100 ms | 40,000/s for 50 s | 6,812 | 0.398 |

### From 4 to 1,000 validators

At 15,000/s on four-core machines. Messages and bytes are what one validator receives for one height, as votes and as block parts.
Below 160 validators every node indexes every firm, which costs CPU. The 1,000 validators ran one workload three times on one chain;
their target is 2 s. Figures marked ‡ are from development builds before 0.1.0.

| Validators | Machines | p99 of each run, ms | Cores | Vote messages | Vote bytes | Part messages | Part bytes |
|---|---|---|---|---|---|---|---|
| 4‡ | 4 | 1,054 (30 s) | 0.225 | 14 | 3.1 kB | 7 | 420 kB |
| 40‡ | 8 | 1,152 (30 s) | 0.140 | 18 | 4.1 kB | 9 | 616 kB |
| 200 | 40 | See above | 0.090 | 19 | 4.4 kB | 7 | 621 kB |
| 1,000 | 200 | 1,281, 1,269, 1,255 | 0.091 | 19‡ | 6.5 kB‡ | 9‡ | 694 kB‡ |

## One machine

200 validator processes and the load on a virtual machine with 32 AMD EPYC cores and one disk, whose host was busy at times. A devnet
this dense runs its nodes with one thread and as `SCHED_BATCH`. The two evidence scenarios have 10,000 accounts.
[journal/baseline.md](baseline.md#c398037-against-the-baseline) has every run.

| Load | Each run | Target |
|---|---|---|
| 15,000/s: p99 | 1,322, 1,326, 1,356 ms, at 0.067 to 0.070 cores and 226 MB | 2 s |
| The baseline, alternating with the first row; its first and third runs waited longer for the host | 2,070, 1,422, 1,824 ms, at 0.095 to 0.101 cores and up to 299 MB | |
| 20 validators killed, 1 wiped, 10 paused: p99 | 1,331, 1,769, 1,438 ms | 3 s |
| Burst to 50,000/s for 10 s: p99 | 3,248, 2,362, 5,154 ms | 3 s, **missed** |
| The same as a machine's first run of 200 validators | 11,203, 8,152, 11,155 ms (the last with profiling) | 3 s, **missed** |
| Evidence flood: rise in p99 | 0.7%, -1.6%, -0.7%; no lost round | 10% |
| 25,000 old votes: rise in p99 | -1.0%, 2.6%, 1.9%; no lost round | 10% |

### The burst

At the roofline of 1.9 us a transfer, the burst needs 19 of the 32 cores; the validators use about 27. So CPU time that the host withholds,
or that the kernel spends on the first touch of memory, becomes a backlog. Every transfer still settled. In the profiled run, execution took 28%,
Ed25519 21%, decoding and the log 14%, the Merkle roots 12% and garbage collection 3%, and a third of the machine's time was in the kernel.
[journal/baseline.md](baseline.md#the-burst-at-6b722fe) lists the designs tried.

### Overload

40 validators on 32 cores got 600,000/s for 8 s, amid 15,000/s (one run). They executed about 155,000/s until the backlog was gone,
in at most 631 MB. Every row settled, the slowest after 23 s, and 24 s after the overload ended the p99 was 1.2 s again.

## Recovery

From [one recorded fault run](fault-runs.md#the-fifth-run) on the 40 machines at 15,000/s, without added network delay.
After a power loss the page cache was empty.

| Case | Result | Target |
|---|---|---|
| A wiped validator votes again | 4.4 to 8.9 s | 30 s |
| A restarted validator votes again | 3.3 to 6.2 s | 10 s |
| The same after a power loss on all machines | Median 3.3 s; two of 200 took 10.3 s | 10 s, **missed** |
| Clients see a commit after that power loss, start-up included | 5.5 s | 5 s, **missed** |
| Clients see a commit after a partition without a quorum heals | 1.3 s | 5 s |

While the quorum needed machines whose disks were limited to 10 MiB/s and 100 operations a second, the p99 was 1.7 to 3.9 s.
A restart on such a disk took 4.8 s to its first log line, and 9.6 to 9.9 s more to vote.

A restart applies the stored results of the blocks since its last snapshot: under load a quarter of `consensus.snapshot_interval`,
and up to all of it on a slow disk. At 150,000/s a quarter takes 5.4 s on four cores.

## Other paths

On a shared 32-core machine under other load, at commits shortly before `c398037`; three runs unless stated.
[journal/memory.md](memory.md), [reference-index.md](reference-index.md#an-index-that-outgrows-the-cache) and
[restart-time.md](restart-time.md) have the methods.

| Path | Result |
|---|---|
| Memory with 10 million accounts (`one-machine.sh accounts`, at `c398037`) | 1,155, 1,132, 1,139 MB; the target is 2.5 GB |
| Start-up with 10 million accounts, 4 cores, cold page cache | 2.4 to 3.1 s |
| Catch-up of 300 blocks, 4 cores | 545,000 to 581,000 transfers a second |
| A check of 50 new references against 100 million, in the index alone | p99 1.2 to 1.5 ms; 10 to 60 ms beside 35,000 inserts and lookups a second |
| `transfer submit` of a million rows, with one validator on 4 cores | 8.0 to 8.9 s and 0.6 GB; the same file again 12.7 to 13.7 s |
| JSON API from Node.js, 15,000/s in batches of 100 for 12 s, sharing 4 cores with 4 validators | p99 1.5 to 1.8 s, and up to 2.7 s in other runs |
| `zuvaro verify` of one receipt | 27 ms; 170 ms with a genesis of 200 validators |
| `zuvaro verify` of a million files, 2 cores (one run) | 137 s and 151 MB |
| One further receipt of a block, in the Go and TypeScript libraries | 0.19 and 0.38 ms |
| The TypeScript command, with a genesis of 200 validators | 6.8 to 9.4 s |
| Three files of 150,000 rows beside 15,000/s, 40 validators (one run, before 0.1.0) | 1.0 to 1.8 s a file; the other firms' p99 was 1.23 s |

[storage.md](../docs/storage.md) sizes disks, and [journal/history-growth.md](history-growth.md) measures long histories.
