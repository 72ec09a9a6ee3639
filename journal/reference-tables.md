# Reference logs and tables

**Problem.** A reference pays at most once for ever, so someone must remember all of them. The [Pebble index](reference-index.md) took 61 bytes a reference, and 4.3 µs of CPU
for each at 60 million. It could be rebuilt only from all blocks: 70 days for a year of history, by extrapolation. The targets were 14 bytes a reference and nothing else, at most four disk
reads a row at any age, and recovery at 8 million references a second from any peer, with each piece checked against the certified state as it arrives.

These pull against each other. A lookup wants entries in the order of their fingerprints, in a few large runs. The state can commit only to the order of execution, because no
validator holds all firms and none should sort in consensus.

## Layout

Only the last option was built. The others were rejected on paper.

| Option | Why not |
|---|---|
| Hourly shards, sorted and merged into large tables (the first plan; a prototype of one table took 8 bytes and 29 ns a reference) | A merged table has lost the shards. To serve one, a peer scans all of it: 1.3 TB for a year of the largest firm. One bad sector costs a part of every shard |
| Keep the shards beside such tables | 14 + 11 bytes |
| Send the merged tables themselves | Nothing certified checks a piece before the whole has been sorted back |
| Commit to a multiset hash of each range of fingerprints | An estimated microsecond or more an entry, in execution and again in the import |
| Bounded tables, each with a filter | 2 bytes a reference in memory, or a read for each table |
| **A log in the order of execution, and tables that hold only (key, page)** | Fingerprints are stored twice, and a hit needs one more read |

The log is the committed byte stream itself. So serving is one `pread` and a hash, the tables are purely local, a damaged table is rebuilt without a peer, and a damaged page is one
16 KiB fetch. Because the bytes are the same everywhere, a shard is just a byte range, and a repaired page leaves the tables valid.

**The commitment** is a length and one hash chain. Each page starts with the chain hash before it, so a fetcher works downwards from the certified end and needs no list of shard hashes.
That replaced the first format's two chains and hourly seal. Its price is the order: downloads can overlap, imports cannot. And an archive alone cannot start an import, since it lacks the open shard.

**One head and at most one gap.** I first planned to append live blocks above a gap. That needs two open pages, and a page whose start is unknown. Instead a log with a gap takes no commits:
blocks extend the head, shards lower the gap's end, and where they meet the log jumps to its target and catches up. Damage uses the same path, by moving the head back. A wipe, a new firm, a repair and the conversion are one mechanism.

## Bits

A table pair costs (key bits + 2 - log2 of the entries in a page), whatever the age: the page number grows by a bit whenever Elias-Fano coding saves one. With 44-bit keys and 1,800 entries a page, that is 4.4 bytes.

| Entry | With the tables | False probable duplicates at 10^12 | Lookalikes with other terms that need their block |
|---|---|---|---|
| 10 bytes: fingerprint 48, tags 16 + 16 (the first format, without its 4 bytes of index) | 14.6 bytes | 1e-7 | 1 in 33,000 |
| 9 bytes: 44, 13 + 14 | 13.6 | 1e-5 | 1 in 5,000 |
| 9 bytes: 56, 8 + 8 | 13.6 | 1e-7 | 1 in 128 |
| **9 bytes: 47, 12 + 12, and a flag** | **13.6** | **4e-6** | **1 in 2,000** |

A bit of the fingerprint counts against both tags, which I overlooked at first. The outcome index is implicit within a bundle, and the height is in the fragment. A firm with one row a height pays 4 to 7 bytes more for it.
A firm can grind 12-bit tags, as it could 16-bit ones, so a row reads at most 65 outcomes, for at most 1 s, in its caller's turn or one of its firm's two archive slots.

## Tables

Keys are uniform, so a key's 1 KiB block is computed and no index is in memory. At 98% load, what overflows spills into the next block, and one read of three blocks misses it with an estimated probability of 1e-8.

Three tables leave one read for the page. The merge rule is the binomial transform, stated by sizes so that it needs no counters. Simulated, it writes a pair 3.5, 23 and 82 times after 20, 4,000 and 200,000 flushes,
which are about 10 million, 2 billion and 100 billion references of one firm. Fixed size ratios would write about 1.6 times as much (computed). A write costs about 20 ns, so **the cost still grows, with the cube root of the age**:
an estimated 1.8 µs a reference after a year of the largest firm, and 3.8 µs after ten, which is 0.013 cores at its rate. Many firms on one node flush less at a time, and cost more.

| Change | Before | After |
|---|---|---|
| Filters in memory for the smallest tables: a cached miss at 20 million | 5.1 µs | 0.47 to 0.64 µs. Inserts took 0.25 µs before, and 0.25 to 0.28 after |
| No filters during an import, and its merges on three goroutines (made together): 200 million, until covered and until merged | 7.5 and 4.4 million/s | 13.4 and 9.9 million/s |
| Touching 128 slots of the recent set before inserting or probing, by the profile of inserts | 83 ns | 100 ns, on a noisy machine, so no gain. For probes it came with the filters, and was not timed alone |

**Wrong guesses.** I expected a cached read to be negligible. It is 1.1 to 1.6 µs on this virtual machine, and with four validators the tables became the largest stage of a transfer: 1.25 µs at 750,000 a second, mostly reads.
A mapped read took 0.5 µs in a microbenchmark, but counts as resident memory at 4.6 bytes a reference, and stalls a thread of the Go scheduler when it is cold. A filter takes 1 byte. It is a gain for young chains and
young tables only: the oldest table of a large firm is always read. `FADV_RANDOM` changed nothing. The first filters kept a pointer into their merge, and so every earlier table: 514 MB instead of 128.

## Measurements

```sh
go test ./internal/storage/referencetable -run '^$' -timeout 0 -benchtime 1x -bench Import -references 200000000 -link-mbit 1000   # or -bench Follow
```

One firm, 3,500 rows a height. Three cores of a shared Xeon at a load average of 37 to 55 on 32, with a virtual disk. The source of an import runs on the same cores and disk, reads cold files and checks them; there is no network.
Cold calls evict the files first. Every lookup's answer is checked.

| | 20 million, followed | 200 million, followed | 200 million, imported (three runs) | 2 billion, imported (one run) |
|---|---|---|---|---|
| Disk, bytes a reference | 13.6 | 13.65 | 13.6 | 13.7 |
| CPU a reference | 0.25 µs | 0.39 µs | 0.17 to 0.19 µs, both nodes | 0.28 µs, both nodes |
| Million a second at 1 Gbit/s, until covered | | | 12.5 to 13.6 | 9.0 |
| The same, until the last merge | | | 9.9 to 10.9 | 6.3 |
| Reads a row: miss; hit | 0.08; 2.0 | 1.07; 2.2 | 1.04; 2.1 | 1.33; 2.35 |
| Call of 50 misses: cached; cold; cold p99 | 0.02; 0.25; 0.7 ms | 0.10; 1.7; 3.4 ms | 0.10 to 0.12; 1.5 to 1.9; up to 5.0 ms | 0.16; 2.0; 3.1 ms |
| Peak resident size, with Go's default collector | 122 MB | 264 MB | 92 to 101 MB | 212 MB |

The link's limit is 13.8 million a second. The 2-billion run shared its cores with four validators for its first three minutes, and preceded the [checks for foreign files](bugs/foreign-table-pays-again.md); the disk had no room for a second one.
Without filters a miss takes exactly three reads, and a hit four. Pebble's call of 50 took 0.9 to 1.2 ms cached, and 4.8 to 6.3 ms cold, at a billion, on an idle machine in an earlier series.

**Roofline.** An entry must be hashed twice on a node that indexes it (14 ns), sorted (about 10 ns) and written. Following costs ten times that, half of it in merges at 200 million.

**The wait of a payment.** A chain of 2 billion references would take hours to fill, so this is a model: four validators and the client on three busy cores, 10 million earlier references, and
`index.cache_bytes` cut to 3 MiB, which leaves the oldest tables without filters, as at 2 billion. *Cold* evicts those five times a second. Alternating runs of 30 s; every answer was checked.

| p99, ms | New chain | Aged, cached | Aged, cold |
|---|---|---|---|
| 3,500 a second, the largest firm's rate | 1,044, 1,047, 1,040 | | 1,049, 1,048, 1,047 |
| 15,000 a second | 1,385, 1,077, 1,087 | 1,117, 1,081, 1,071 | **3,662, 1,559, 1,927** |
| 15,000 a second, 1 MiB, every table evicted | 1,061, 1,061, 1,070 | | **6,470, 1,737, 1,571** |

The cold runs at 15,000 miss the target of 5%. A cold read costs 25 µs of CPU on this virtual disk, and the median rose by 100 to 500 ms, probably because a second's lookups then miss their block.
Those three cores did the lookups of a whole consortium. A node that checks far more than 3,500 rows a second needs spare cores, or a page cache of 4.6 bytes a reference.

## Cold reads

The model's miss came from the CPU time of blocking reads: each one sleeps, wakes, and makes the Go scheduler hand over its thread. Random reads of 3 KiB from an evicted table, in calls of 50; two runs each:

| Way to read | CPU a read, µs | Wall time a read, µs |
|---|---|---|
| One after another | 24, 25 | 60, 70 |
| 16 goroutines, as before | 24, 23 | 32, 29 |
| **`POSIX_FADV_WILLNEED` for all, then one after another** | **7.2, 8.0** | **13, 15** |
| `io_submit` with `O_DIRECT` | 4.7, 5.0 | 17, 28 |

The hint replaced the goroutines. Direct reads were rejected: they bypass the page cache, which serves a young table at 2 µs. A lookup gives hints only once a read has been slow, so a cached table pays no second system call.

One validator at 15,000 rows a second with 200 million earlier references, evicted twice a second, in alternating runs of 30 s:

| | p99, ms | The validator's CPU, s |
|---|---|---|
| New chain | 1,026, 1,031, 1,031 | 4.9, 5.1, 5.2 |
| Goroutines | 1,056, 1,066, 1,065 | 12.2, 12.4, 12.9 |
| Hints | 1,034, 1,035, 1,045 | 9.2, 9.2, 9.5 |

## A running validator at 2 billion

Filling a real chain would take 37 hours. So a throwaway build started a one-validator chain with the digest of a generated log, and gave the node that log with tables of 91%, 8.5% and 0.5% of it: 27.2 GB at 2 billion.
Everything after the genesis was the product's code. All rows were of that one firm, and all files of the index were evicted twice a second. Node and client shared four cores of a Xeon at a load average of 29 to 72.
Alternating runs, of 60 s at 15,000 a second and of 30 s at 3,500; the ledger model agreed with every answer.

| Rows a second | Earlier references | p99, ms | Above the new chain | The validator's CPU, s | Read from the disk, kB a row |
|---|---|---|---|---|---|
| 3,500, the largest firm's part of 15,000 | None | 1,020, 1,019, 1,021 | | 3.9 to 4.0 | 0 |
| | 2 billion | 1,021, 1,023, 1,022 | 0.0 to 0.3% | 5.8 to 5.9 | 12.9 |
| 15,000 | None | 1,032, 1,037, 1,035 | | 8.9 to 9.2 | 0 |
| | 200 million | 1,039, 1,046, 1,039 | 0.4 to 0.8% | 17.0 to 17.7 | 6.5 |
| | 2 billion | **1,099**, 1,063, 1,052 | **6.5%**, 2.5%, 1.7% | 24.5 to 25.2 | 12.4 |

A read of 3 KiB covers 1.5 pages, or 6.1 kB, so an unused row took one disk read at 200 million and two at 2 billion. The target of 5% holds at the largest firm's rate. It was missed in one of three runs with a whole consortium's rows on one node.
No large merge ran meanwhile, and used rows were not part of the load.

## The number of reads

Two cases exceeded three tables for long.

- **An upgraded chain.** The docs said that its legacy log adds one table. It added up to three, because it had the merge rule of a log that grows. It is now merged into one when it has ended.
- **A merge of the two oldest tables,** which takes hours after some years, allowed two more behind it. Now only one follows. Rewriting that one at each flush is what the newest table costs anyway.

So a hit reads three tables and a page. A fourth table remains on an upgraded chain, during a merge of the two newer tables, and between a flush and its merge. In each case one of the four was written at the last flush,
so it is in the page cache unless memory is very short, and it has a filter while it is small. The bound of four is therefore on reads of old data, not on system calls. After an import there are more tables until its last merge ends.

| Rejected on paper | Why |
|---|---|
| Stop at the first match | A match is only probable, so the search would have to resume after its block is read. A mistake there is a double payment, and a hit in the last table gains nothing |
| Two tables on an upgraded chain | Each pair is written about 420 times instead of 82 after a year of the largest firm |

## Damage and errors

Every read is checked, so damage is never a miss. `zuvaro_index_damage_total` counts it. While a firm's index is incomplete, other nodes check and attest its references.

| Event | What the node does |
|---|---|
| Crash or power loss | Adds the last 10 s of blocks again |
| A page of a log is damaged or lost | Fetches it from a peer or the archive, or builds it from its blocks |
| A table is damaged, lost or from another node | Builds it again from the log |
| A file of a log is from another chain or branch | Fetches that whole log again |
| `manifest` is damaged or lost, or stays unreadable for 30 s | Fetches all logs again |
| A write fails, or the directory cannot be opened | Retries until it succeeds, with an alarm in `zuvaro status`. A merge waits while the disk lacks room for it |
| The files are from blocks that the block log has lost | Uses them only once they match the state, and otherwise discards them |
| No peer has the end of a log, as after every node was restored from an archive | Builds the log from all blocks, because an archive has only sealed shards |

## Conversion

The heights below protocol 4 form a second log, because the state has no digest for them, and their length is unknown until they are built. I did not convert from Pebble's keys: they lack the order of
execution, so nodes would not agree on the bytes. The old database is opened read-only. After a crash it ends before the stop, so a third, temporary log bridges the heights between; without it, a `kill -9` of all
nodes at the stop would have paused payments from the end of the reference window until the end of the conversion.

One run: four pruned validators of 0.4.0 with 3.9 million references each, on three busy cores, all killed at the stop. A new row settled 1.3 s after the kill, and in each of 13 later tries.
A file of 1,930 old rows returned the same outcomes in all 14 reruns, three of them during the conversion. That ended after 41 to 51 s, and took `data/index` from 228 to 51 MB.

## Tests

A plain map is the oracle for lookalikes, posts and ends, with a crash at every write, damaged, lost and forged bytes, and other branches. Of 18 mutants of the checks, five survived at first. One showed that the
test of the old index never used it, because its chain was short enough to be converted at once. All five now fail.
A fault test by another model found the one [wrong answer](bugs/foreign-table-pays-again.md).
