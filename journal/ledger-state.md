# Layout of the ledger state

**Problem.** Every validator executes every transfer, and 200 of them share one machine in the main benchmark. The
budget was about 1 us a transfer for state, duplicate check and hashing, and 400 MB for a million accounts.

All figures are from one core of an AMD EPYC with SHA-NI and AVX-512. The machine was shared with other work, so runs
of the same binary differ by up to 30%. Comparisons alternated the binaries.

## The accounts tree

`go test ./internal/ledger -run '^$' -cpu 1 -bench TreeLayouts -benchtime 20x -count 3`: 2^20 accounts, Zipf transfers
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
validator. Sizing the index at start for 15,000 transfers a block made it 3 ms. Higher rates build a larger one in the
background.

## Cache misses

`go test ./internal/chain -run '^$' -cpu 1 -bench 'Block/accounts=1000000$/transfers=15000$' -benchtime 150x`.
Nanoseconds a transfer, three runs. Each row changes one thing.

| Change | Phase | Without | With |
|---|---|---|---|
| Load the buckets and records of 256 rows before executing them | Slices | 1006, 925, 999 | 678, 836, 932 |
| Huge pages for the large arrays | Slices | 855, 782, 854 | 678, 836, 932 |
| Load siblings ahead, and encrypt salts in a pass of their own | `Finish` | 746, 856, 787 | 676, 734, 738 |
| Hash bits in the overlay's slots; loops that only compute addresses or only load (100 blocks, busier machine) | Slices | 898, 1055, 1026 | 602, 704, 749 |

Huge pages showed no gain above the noise. They stay because they are one system call. Wrong guess: that a loop which
probes a table and loads the record prefetches well. Its mispredicted branches serialize the misses, which the last row
removes.

## Result

| Accounts | Transfers a block | Slices | `Finish` | `Commit` | Total | Live memory |
|---|---|---|---|---|---|---|
| 1 million | 15,000 | 545 to 734 | 649 to 757 | 108 to 173 | 1.3 to 1.7 us | 132 MB |
| 1 million | 300,000 (one run) | 676 | 281 | 115 | 1.07 us | 1,306 MB |
| 10 million | 15,000 (one run) | 697 | 1,069 | 237 | 2.0 us | 735 MB |

At 15,000 a block this misses the 1 us budget. The tree is the largest part: few changed accounts share a lower node.
`BenchmarkStart` gives 0.34 s for a state of a million accounts, 0.40 s to read its snapshot with a full window, 5 ms to
capture one, and 20 us for a state of 16 accounts.
