# Layout of the ledger state

**Problem.** Every validator executes every transfer, and 200 of them share one machine in the main benchmark. The
budget was about 1 us a transfer for state, duplicate check and hashing, and 400 MB for a million accounts.

All figures are from one core of an AMD EPYC with SHA-NI and AVX-512. The machine was shared with other work, so runs
of the same binary differ by up to 30%. Comparisons alternated the binaries.

## The accounts tree

`go test ./internal/core/ledger -run '^$' -cpu 1 -bench TreeLayouts -benchtime 20x -count 3`: 2^20 accounts, Zipf transfers
(s = 1.1, v = 20) with the popular accounts spread over the tree. Milliseconds a block, three runs.

| Layout | 15,000 transfers | 300,000 transfers | Nodes stored an account |
|---|---|---|---|
| Binary, standard SHA-256 | 33.1, 32.9, 31.3 | 122, 123, 113 | 64 bytes |
| Arity 4, standard SHA-256 | 16.4, 16.2, 15.6 | 73, 77, 77 | 43 bytes |
| Arity 16, standard SHA-256 | 16.2, 16.7, 15.4 | 64, 64, 68 | 34 bytes |
| **Binary, vectorized, leaves not stored** | 10.5, 8.8, 8.5 | 52, 56, 59 | 32 bytes |
| The same, updated after each of 20 slices | 19.4, 17.4, 17.7 | 171, 176, 178 | 32 bytes |

The vectorized function hashes 64 bytes in 57 ns, against 166 ns, but takes no other size. That decides for a binary tree
and for a leaf of exactly 64 bytes; it also has the shortest proofs. The three standard rows have no prefetching either,
so the table does not separate the two gains.

Wrong guess: that the tree should be updated as slices arrive, to keep it off the critical path. Popular accounts and
upper levels are then hashed again for each slice, which doubles or triples the CPU. Instead `CheckBlock` decides validity
without a root, so `Finish` can overlap the votes, and a large update is divided among cores: 650 to 760 ns a transfer on
one core, 350 to 370 on four.

Not built: an append-only tree with a bitmap of live leaves. By counting, it needs about 3 hashes for a changed account
where this one needs about 8 at 15,000 a block, but it needs compaction, and gains little at high rates.

## Salts

A sibling hash over an id and a balance could be brute-forced, so leaves are salted. A stored salt costs 16 bytes an
account, and one SHA-256 more costs 111 ns. One AES block costs 19 ns. Its input includes the balance, because with a
fixed salt anyone who was once shown a proof could test guesses of that account for ever.

## The reference window

A Go map would hold 1.8 million entries at 15,000 a block, and delete 15,000 of them in each commit. Here each block's
entries are one immutable array of 20 bytes each, which is also what the state root hashes and a snapshot shares. The
index has ten slots in a cache line; a slot holds a sequence number, and is free once that number has left the window. So
expiry writes nothing. The map was not measured.

Failure: growing the index inside a commit. The slowest commit of 150 took 17 to 91 ms, at the same height on every
validator. Sizing the index at start for 15,000 transfers a block made it 3 ms. Higher rates then built a larger one in the
background, which [linear hashing](#fewer-misses-in-real-nodes) replaced.

## Cache misses

`go test ./internal/core/chain -run '^$' -cpu 1 -bench 'Block/accounts=1000000$/transfers=15000$' -benchtime 150x`.
Nanoseconds a transfer, three runs. Each row changes one thing.

| Change | Phase | Without | With |
|---|---|---|---|
| Load the buckets and records of 256 rows before executing them | Slices | 1006, 925, 999 | 678, 836, 932 |
| Huge pages for the large arrays | Slices | 855, 782, 854 | 678, 836, 932 |
| Load siblings ahead, and encrypt salts in a pass of their own | `Finish` | 746, 856, 787 | 676, 734, 738 |
| Hash bits in the overlay's slots; loops that only compute addresses or only load (100 blocks, busier machine) | Slices | 898, 1055, 1026 | 602, 704, 749 |

Huge pages showed no gain above the noise. They were kept at first,
[only for long-lived arrays](#buffers-in-a-burst), and [later removed](removed-tuning.md). Wrong guess: that a loop which
probes a table and loads the record prefetches well. Its mispredicted branches serialize the misses, which the last row
removes.

## First result

| Accounts | Transfers a block | Slices | `Finish` | `Commit` | Total | Live memory |
|---|---|---|---|---|---|---|
| 1 million | 15,000 | 545 to 734 | 649 to 757 | 108 to 173 | 1.3 to 1.7 us | 132 MB |
| 1 million | 300,000 (one run) | 676 | 281 | 115 | 1.07 us | 1,306 MB |
| 10 million | 15,000 (one run) | 697 | 1,069 | 237 | 2.0 us | 735 MB |

At 15,000 a block this misses the 1 us budget. The tree is the largest part: few changed accounts share a lower node.
`BenchmarkStart` gives 0.34 s for a state of a million accounts, 0.40 s to read its snapshot with a full window, 5 ms to
capture one, and 20 us for a state of 16 accounts.

## Fewer misses in real nodes

**Problem.** At 150,000 transfers/s, lookups, execution and commit took about a quarter of a validator's CPU, and every
validator rebuilt its window table at about the same height.

**Roofline.** A block of that rate names 0.5 distinct accounts a transfer (0.77 at 15,000/s). Each needs its slot, its record
(1.25 lines), an overlay line and a write at the commit; each reference needs 1.2 buckets. That is 3.3 misses and, with the
row and its entry, about 290 bytes. In a loop of independent loads a miss cost 15 to 17 ns with huge pages, and 24 to 29 ns on
the busy machine. With one hash of the reference the floor is about 115 ns, before any other instruction. The old code took
2.5 misses more: the overlay's own key table, the same bucket again at the commit, and a second table for accounts.

**Method.** `zuvaro bench run` with 8 validators at 150,000/s for 15 s, `GOMAXPROCS=2`, and `perf record -g` on all nodes. The
binaries alternated, and differ only in this work. Nanoseconds a transfer, three runs:

| | Before | After |
|---|---|---|
| Execution, without outcome leaves | 565, 513, 545 | 406, 408, 389 |
| Building a larger table in the background | 74, 11, 135 | 0; the splits are 14 of the row above |
| Sorting the changes | 24, 21, 23 | 15, 14, 14 |
| Commit | 107, 90, 105 | 26, 24, 24 |
| **Sum** | **770, 635, 808** | **447, 446, 427** |
| Collector's marking and sweeping, whole node | 283, 264, 278 | 262, 248, 235 |

At 15,000/s (4 validators, both clusters at once, one minute with a full window) the sum fell from 810 to 493, with the faster
hashing included. `BenchmarkBlock` at 300,000 transfers a block gave a slowest commit of 141 to 189 ms before and 10 to
11 ms after. The changes were made together; this is the profile's attribution in one pair of runs:

| Change | Before | After |
|---|---|---|
| An execution inserts each key into the window's table while the bucket is cached. It has no key table of its own, and a commit inserts nothing | 261 | 109 |
| The table grows and shrinks by one segment of 12 MiB (linear hashing). A split reads only tags | 144 | 14 |
| The overlay holds the accounts in its slots, each row's accounts are resolved once, and only modified ones reach the tree | 227 | 164 |
| Changes are ordered by their rank in a bitmap instead of a radix sort | 25 | 14 |

Each committed execution also passes its buffers to the next. They had been 10% of all allocated bytes.

The price of the first row: executions and readers share a mutex, held for one batch at a time, and an abandoned execution leaves
slots until they expire. Those never give a wrong answer, because a slot only names an entry to compare. When they are the
majority, the table is rebuilt instead of grown. The load at which it splits differs between processes, so that validators on
one host do not take their page faults together.

| Tried, and not kept | Result |
|---|---|
| `PREFETCHT0` from assembly, 16 to 32 rows ahead | Hid the miss in a synthetic loop with huge pages (4 ns against 16), but cost 200 ns with small pages. In `BenchmarkBlock` slices took 834 and 890 ns against 588 and 694 |
| Comparing a bucket's tags in three words, and an unrolled search for a free slot | 534 and 580 ns against 572 and 557 |
| An overlay of 2.25 instead of 3 slots an account | 664 and 652 ns against 572 and 557 |
| Up to 100% of GC headroom for an allocation rate that lasts 12 s (commit `a445413`) | Collector 144 ns against 177 at 150,000/s for 30 s, but 117 MB more. At 3 ms a MB, the page faults cancel the gain for about a minute |

Not built: one table for each generation of heights, which needs a miss in each; and reusing decoded blocks, which the API, the
index and the history hold for an unknown time.

## Resident memory

A reference in the window takes 30 to 38 bytes: 62 MB at 15,000 transfers a block, and about 1.2 GB at 300,000.

**Problem.** A validator with a million accounts reached 440 MB in 30 minutes at 15,000/s. The live ledger is 132 MB.

Four local validators that index every firm reproduced it: peaks of 407 to 423 MB after 12 minutes. The live Go heap stayed at
149 to 158 MiB from the moment the window was full, so nothing leaks there. What kept rising was Pebble's memory from `malloc`:
first its cache, then free blocks in glibc's arenas ([reference-index.md](reference-index.md)). MB on one node:

| | Before, 8 min | After, 6 min | After, 16 min |
|---|---|---|---|
| Go: live heap, headroom, idle spans, runtime | 255 | 195 | 200 |
| `malloc`: Pebble's cache and memtables, and free blocks | 105 | 85 | 127 |
| The executable, shared between processes | 36 | 37 | 37 |
| Peak resident size of the four nodes | 392 to 403 | 317 to 320 | 356 to 363 |

"After" has the changes below, a cache of 32 MiB and one arena. At 17 minutes `malloc_stats` showed 87 MB in use, which is
Pebble's configured limit, and 34 MB free between them. So the last rise is fragmentation. A fixed mmap threshold of 256 KiB in
glibc removes it, probably by keeping memtables out of the heap. In one pair of single validators at up to 100,000/s, `malloc`
held 85 MB after 14 million references with `MALLOC_MMAP_THRESHOLD_=262144`, and 131 MB after 13 million without, at the same CPU.

| Change | Gain |
|---|---|
| The GC headroom is what 3 s allocate, between 20 and 40% of the live heap | 27 MB against `GOGC=40` in the same binary, for a collection every 2.6 s instead of 4.9 s |
| A snapshot copies only balances, and shares the immutable fields of the records | 16 MB of each snapshot's peak, by counting |
| Less allocation in execution, decoding and the index | Collections are 3.4 s apart again, against 3.7 s at first; the collector takes 185 ns a transfer against 196 |

With 10 million accounts the peak was 1,214 MB in 330 s at 15,000/s, through a snapshot. Not built: state arrays outside the Go
heap. That would lower the headroom in the same way and at the same cost in collections, but needs manual lifetimes.

**With the fixed mmap threshold as the default,** 8 validators that each index all firms ran for 30 minutes at 15,000/s. The largest
grew from 320 MB in the first five minutes to 356 MB in the last, so the projection of about 320 MB was too low. A validator at
500/s stayed level over 14,000 heights. [memory.md](memory.md#a-validators-resident-size-kept-rising) has the causes of the rise.

## Buffers in a burst

**Problem.** In the 10 s of a burst to 50,000/s, huge page faults in the overlay and in the tree's changed nodes took 4.7% of a validator's
CPU outside the API and the index. Both buffers were allocated again, with 50% of spare capacity, whenever a block outgrew them.

| Change | Result | Kept |
|---|---|---|
| Changed nodes are held in runs of 128, so a larger block allocates only the difference | 214 MB live instead of 219 at 50,000 a block. No time is gained in `BenchmarkBlock`, and a commit takes about 14% longer | Yes |
| The other buffers of an execution use small pages | 4% less CPU on average in [four pairs](baseline.md#each-change-by-itself). Not measured at a sustained 150,000/s | Yes |
| A dense array of the overlay's accounts, with a table of 4-byte slots | Slices took 525 to 654 ns a transfer against 507 to 663; relative to `Finish` in the same run, 7% more | No |
| The overlay uses the staged lookup that the replay has | No difference | Yes |
| The index skips the batches of firms that it does not keep | The scan was 1 to 2% of the profile. Not measured by itself | Yes |
