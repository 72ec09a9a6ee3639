# Streaming blocks, and staying stable at saturation

**Problem.** With one block a second, the wait for a receipt is up to one interval plus the time from the proposal to
the confirm certificate. At 15,000 transfers/s the work on a block is about 60 ms of CPU on each validator, and at
150,000/s about 500 ms. Done after the proposal, all of it adds to the wait.

**Design.** The proposer streams content-addressed slices during the interval. Validators verify, write and
speculatively execute each on arrival. The proposal lists only hashes. Validity is checked before the prevote, and the
Merkle roots are computed while the votes travel.

All figures are single runs on 40 virtual machines of 4 cores with 5 validators each. Machines of two different
allocations differed by about 15% in speed, so compare only within a table.

## The critical path at 15,000/s

Each row adds one change to the row above. Times are means from the block's own time, over 15 s.

| Change | Block checked | Confirmed | p99 |
|---|---|---|---|
| A slice every 100 ms | 38.7 ms | 101.3 ms | 1,157 ms |
| Last slice covers 25 ms; collectors start their broadcasts at different peers, largest validators first; participation data is built early | 28.7 ms | 93.8 ms | 1,141 ms |
| Tree hashing leaves one of two threads free for votes | 25.9 ms | 89.3 ms | 1,145 ms |

The second row's three changes were not measured singly. From the last row, these gained nothing:

| Variant | Confirmed | p99 |
|---|---|---|
| 4 threads a validator instead of 2 | 91.3 ms | 1,152 ms |
| A slice every 250 ms | 106.1 ms | 1,157 ms |
| Erasure-coded relay (287 messages and 1.4 MB a validator a block, against 9 and 0.66 MB) | 110.9 ms | 1,157 ms |
| Direct sending | 104.3 ms | 1,156 ms |

Wrong guess: that direct sending would be far slower here. Once the block is streamed, 0.66 MB to 199 peers is spread
over the interval and fits this network. It does not at ten times the rate, or on a 1 Gbit/s link.

About 55 ms of the p99 lie outside consensus: the linger, the reference check, forwarding, and verifying the receipt.
[critical-path.md](critical-path.md) has the roofline of each step, and later changes.

## Saturation at 150,000/s

The workload's busiest second has about 190,000 transfers. Runs of 20 s on a fresh cluster, first allocation:

| Change | Executed a second | p99 |
|---|---|---|
| First version | 64,865 | 30.9 s |
| The builder has its own loop and a bounded publishing rate | 135,388 | 3.3 s |
| 4 threads a validator (not kept) | | 2.5 s |
| The reference table is resized in the background, all at once (4 threads) | | 6.8 s; 1.5 s when the run was repeated on the warm cluster |
| The same, with its page faults spread over seconds, and tree buffers kept between blocks | 142,318 | 3.0 s; 1.7 s warm |

The first version collapsed because a proposer that started late published its whole backlog at once and executed it
before proposing. That lost the round, which enlarged the next backlog; 0.84 rounds were lost a height.

Wrong guess: that the table's rehashing was the cost. It was the first touch of fresh memory, about 3 ms a MB in these
virtual machines, taken by every validator at the same height.

Second allocation:

| Change | Run | Executed a second | p99 | Rounds lost a height |
|---|---|---|---|---|
| Tagged hash slots, staged prefetching, bounded index lookups | 150,000/s, 60 s | 133,501 | 27.2 s | 0.09 |
| A late proposer streams for 200 ms more; the table is resized only for a lasting rise | 150,000/s, 30 s | 143,104 | 2.2 s | 0 |
| The same code, repeated | 150,000/s, 30 s | | 12.8 s | 0.30 |
| The same with profile-guided optimization (not kept) | 150,000/s, 30 s | 114,030 | 16.4 s | 0.25 |
| The same without it | 240,000/s, 12 s | 115,132 | 15.5 s | 0.32 |
| Streamed parts and the parent's decision time extend the timers; late confirms count as absence | 240,000/s, 12 s | about 145,000 | 12.5 s | 0 |

The system was metastable: one lost round discarded a block's work and made the next more likely, so profile-guided
optimization could not be judged. With the last change overload no longer loses rounds.

## What limits the rate

A profile of eight validators at 150,000/s (3.5 us of CPU a transfer, before the slot tags):

| Work | Share |
|---|---|
| Account and reference lookups, execution | 23% |
| Ed25519, at 33 transfers a signature | 19% |
| Merkle nodes and reference hashes | 13% |
| Outcome leaves | 8% |
| Reference index, mean over validators | 8% |
| Decoding | 7% |
| Allocation and garbage collection | 6% |
| Log, commit, TLS, BLS and the rest | 16% |

The network tunnel takes about 0.6 of a machine's 4 cores, so 0.68 cores remain for a validator: about 200,000/s at that
cost if the processors were never idle. Two things keep the measured rate below that:

1. Streaming for a height starts only after its parent commits, so the processors are mostly idle for the 250 to 400 ms
   from a polka to the next first slice. Letting the predicted next proposer stream during the votes gained nothing
   on one machine; see [saturation-scheduling.md](saturation-scheduling.md).
2. The three machines that index the largest firm (23% of the traffic) each do so five times, which adds about 0.5 cores.
   They lag first, and they hold the most power. Ingesting sorted tables instead of memtable writes was estimated to save
   40% of that; it was [built later](reference-index.md#an-index-that-outgrows-the-cache).

## Growing the reference table in steps

On a third allocation a fresh cluster at 120,000/s had a p99 of 3,544 ms, all from its first ten seconds, when every validator
took about 200 MB of page faults for the new table. Limiting a resize to three times the table, pausing 100 ms for each 2 MB
and starting at a different height on each validator gave 1,376 to 1,473 ms in three runs. Other commits landed between the two
measurements, one of which also delayed the resize.

## Reaching 150,000/s

The worst p99 fell from 3,458 ms to 1,641 ms, and the CPU from 0.491 to 0.457 cores at the same 33 transfers a signature. The two
were on different allocations, and the changes were measured singly only on one machine:

| Change | Entry |
|---|---|
| Lookups, execution and commit cost 40% less, and the reference table grows in segments instead of being rebuilt | [ledger-state.md](ledger-state.md) |
| Hashing and decoding cost about a quarter less | [hashing.md](hashing.md) |
| A node indexes two firms instead of three, and the largest firm's foreign copies are on five machines, one each | [reference-index.md](reference-index.md) |
| The SDK's resends have a budget; a slow validator no longer fetches blocks that it almost has | [sdk-batching.md](sdk-batching.md), [saturation-scheduling.md](saturation-scheduling.md) |

Before the last row, 40 validators on 8 fresh machines had a p99 of 6.3 s. Clients submitted each batch twice, and 3% of the CPU
encoded whole blocks for lagging peers. That layout also gives each node five times the API load, so it overstates the gain.

Wrong guess: that the cap of 50 transfers a signature decided the result. A cap of 90 saves about 4% of the CPU, and its p99 is no
better than the one run with 50. All four runs followed lighter loads on the same chain; a cold start at this rate was not measured.

A validator now spends 2.9 us a transfer, against a roofline of 1.9. In one 10 s profile, execution with the outcome leaves took
29%, Ed25519 19%, decoding and the log write 16%, the roots 13%, the index 5% and garbage collection 3%. The machines spent a
quarter of their time in the kernel, for the tunnels and for the first touch of page cache and heap. Dropping the log's pages from
the cache would save up to 4.5% on a fresh virtual machine. It was not built, because a machine that has run for a while reuses its
pages anyway, and a restart would have to read them from disk.

## Above 150,000/s

On 40 machines, each row on another allocation. The data directories were on the root disk; earlier runs used a loop device.

| Commit | Run | p99, ms | Cores | Largest RSS, MB |
|---|---|---|---|---|
| `e43b544` | 150,000/s for 220 s | 1,764 | 0.428 | 1,243 |
| `291c8e3` | 200,000/s for 30 s; 181,000/s executed | 7,002 | 0.500 | 807 |
| `c398037` | 150,000/s for 60 s on new chains | 1,402, 1,531, 1,532 | 0.397 to 0.402 | 712 |

In the first run all 33 million rows got a verified receipt, but the servers were removed before the final balances were read, so it has no
model check. Its worst seconds were 4 to 7 (3.2 s) and 128 to 129 (2.0 s). Three runs at 175,000/s on `c398037` have no result: their files
were lost with the load machines, as were the message counts of the 1,000 validators.

At 200,000/s the largest firm's machine was 2% idle, and seven others 13 to 42%. Its five validators each index that firm and serve its API
calls, and they hold 11% of the power, so blocks came every 1,170 ms. The machines spent 19 to 30% of their time in the kernel. Not tried:
indexing a firm on fewer of its own nodes, which would cost availability.

**A slow load machine.** One of three clusters at `c398037` had a median 90 to 280 ms higher, with the baseline too. The first guess was a
clock offset. But its validators confirmed blocks as early as the others' (83 ms against 88 and 92), and its load machine showed 1,655 s of
steal time against 92 and 164. Driven from another load machine, its run with one signature a transfer had a p99 of 1,258 ms instead of 2,692.
