# The reference index

This is the Pebble index of releases up to 0.4.0. [Reference tables](reference-tables.md) have replaced it, and its benchmarks are in commit `026b7b8`.

**Problem.** Before it signs, a client asks whether its references were ever used, so nearly every lookup is a miss. The
largest firm can send 100,000 transfers a second, ten validators index it, and each has less than a core. Real
references are often random (UETRs), the worst case for an LSM tree.

## Tuning Pebble

`BenchmarkReferences/random` with 10 million references of 32 bytes. Single runs, three at a time, on a shared machine.
Insert CPU includes flushes and compactions.

| Configuration | Insert, µs | Miss in calls of 50 / 5,000, µs | Bytes written a reference | Peak RSS, MB |
|---|---|---|---|---|
| Columnar blocks, 8 MiB memtable, L0 threshold 4, last-level filters unused | 4.5 | 7.7 / 6.1 | 186 | 210 |
| + last-level filters | 4.6 | 2.3 / 1.6 | 188 | 77 |
| + L0 threshold 16 | 4.4 | 1.5 / 1.4 | 185 | 81 |
| + row blocks | 3.0 | 2.2 / 1.6 | 207 | 84 |
| + L0 threshold 32 | 3.0 | 2.5 / 1.8 | 199 | 84 |
| + 16 MiB memtable, 256 MiB base level | 2.5 | 2.9 / 2.1 | 160 | 97 |
| The same with columnar blocks and a 96 MiB cache | 4.1 | 2.0 / 1.7 | 150 | 91 |
| Row blocks, L0 threshold 48, 8 MiB memtable and files, 256 MiB base level | 2.5 | 3.4 / 2.8 | 145 | 119 |

**Chosen:** the sixth row; the cache and the L0 threshold changed later, as described below. Row blocks take 15% more disk.

**Wrong guesses.** That the newest table format is the cheapest: most of the CPU is the cost a key of compaction, and
columnar blocks raise it by half. And that last-level filters are never worth their memory: they make a miss four times
cheaper, and lower the resident size, because data blocks no longer fill the cache. Pebble loads a file's filter whole,
so lookups stopped using those filters once the table exceeded 16 times the cache. That limit was computed from the filter
size, and [later removed](#an-index-that-outgrows-the-cache).

At 100 million random references a miss then cost 12 to 24 µs with the default cache and 4 to 7 µs with 320 MiB. The default
stayed small because of the 400 MB memory target. A firm that sustained 100,000 random references a second cost each of
its index nodes 0.3 to 0.5 cores for inserts alone. Ascending references cost a fifth of that.

## A collapse that the benchmark missed

The benchmark above has one caller, and looks up only after the inserts. With 4 validators at 300,000 transfers a second,
goodput fell to at most 10,000 a second after about 5 million references and never recovered: 77% of a node's CPU read Bloom
filters, from about 800 goroutines.

An open iterator keeps flushed memtables alive, and Pebble subtracts memtables from the block cache. Once the cache is gone,
each seek reads a whole filter, so iterators live longer still; and canceled requests kept running. That explanation comes
from Pebble's source. Now four lookups run at a time, an iterator serves 512 references, a lookup ends with
its context, and the cache has room for a third memtable. The same run then held 293,000 a second with a p99 of 2.0 s (one
run, shared machine). With 400 callers, unpaced inserts of 10 million references took 219 s before and 6 s after.

`BenchmarkOverload` also showed up to 35 sorted runs for each lookup to check, so the tuning had favored inserts too much:

| CPU a miss during 300,000 inserts a second, inserts included | Three paired runs, µs |
|---|---|
| L0 threshold 32, one compaction | 16.5, 24.2, 29.1 |
| L0 threshold 8, up to two compactions | 9.4, 14.2, 15.0 |

At 100 million references the CPU of an insert is unchanged, and the bytes written for one rise from 264 to 409.

## CPU and memory at the largest firm's rate

The index took 8% of the mean validator at 150,000 transfers a second, and the largest validator reached 440 MB. On a node
that indexes the largest firm, compactions took 16% of the CPU, lookups 16%, memtable inserts with their sort 5% and flushes 4%.
Ingesting sorted tables seemed to save only the inserts, so it was [built only later](#an-index-that-outgrows-the-cache).

`BenchmarkLargestFirm`, then unpaced, with 4.2 million references of 16 bytes, on one core of a busy shared machine. CPU a reference, in µs:

| Change, each on top of the last | Inserts | Inserts and checks | Bytes written |
|---|---|---|---|
| Before, three runs | 3.6, 3.4, 3.5 | 7.5, 8.0, 7.4 | 154 |
| Reused sort buffers with integer prefixes, pooled mergers, one run | 2.9 | 7.2 | 154 |
| L0 threshold 16 and a 32 MiB cache, three runs (chosen) | 2.0, 2.0, 2.1 | 6.9, 7.1, 6.9 | 113 |
| L0 threshold 24 instead, one run | 2.2 | 9.2 | 99 |
| 8 MiB files instead, one run | 2.2 | 7.7 | 113 |

Ten nodes insert each reference and one checks it, which favors the higher threshold. `BenchmarkOverload` did not get worse:
26 and 36 µs a miss before, 23 and 30 after. Of a check, 45% is the memtable's skiplist. A filter of our own in front of it
would help one node of each firm, and a mistake in it would pay twice, so it was not built.

Peak resident size with 8.4 million references and checks, two runs each:

| Cache | glibc arenas | MB |
|---|---|---|
| 64 MiB | Default | 161, 149 |
| 32 MiB | Default | 153, 150 |
| 64 MiB | One | 133, 133 |
| 32 MiB (chosen) | One | 101, 100 |

**Wrong guess:** that the cache size alone decides. Freed blocks stayed in the arenas of other threads. The CPU was the same in
the last three rows. The smaller cache halves the table size at which last-level filters are dropped, to 512 MiB.

## An index that outgrows the cache

**Problem.** The runs above were short. At 35,000 references a second, the largest firm has 100 million after 48 minutes.
The filters filled the cache from about 12 million, and compactions rewrote each reference ten times.

`BenchmarkReferences` with 32-byte references, on two cores of an overloaded shared machine, with a warm page cache. CPU in µs, one
value a run; old and new ran side by side. An insert is the mean since the start, with compactions. A miss is in calls of 50 / 1,000.

| Random references | Insert before | After | Miss before | After | Peak RSS before, MB | After |
|---|---|---|---|---|---|---|
| 1 million | 1.6, 1.4 | 0.9, 0.8, 1.1 | 9.3 / 8.3, 6.9 | 4.2, 2.0, 3.2 / 2.1, 1.5, 2.6 | 56, 57 | 81, 76, 65 |
| 20 million | 5.1, 4.3 | 2.6, 2.4, 2.9 | 30 / 22, 19 | 8.5, 7.2, 9.5 / 7.3, 6.1, 7.6 | 116, 110 | 85, 86, 85 |
| 100 million | 7.4, 7.4 | 4.1, 4.3, 4.2 | 55 / 31, 33 | 14, 12, 11 / 10, 9.6, 8.8 | 151, 126 | 112, 101, 99 |

Only the third run after is of the final code. The bytes written for a reference fell from 490 to 295. A used reference costs 22 µs.
Ascending references got worse, because every table of L0 now spans them. One run each, a miss in calls of 50:

| Ascending references | Insert before | After | Miss before | After |
|---|---|---|---|---|
| 1 million | 0.6 | 0.5 | 1.1 | 1.4 |
| 20 million | 0.9 | 2.0 | 0.9 | 2.2 |
| 100 million | 1.8 | 2.0 | 0.6 | 2.2 |

`BenchmarkLargestFirm` continues that index in real time: 35,000 inserts and 35,000 misses a second, with seven calls of 50 every 10 ms.
The earlier code fell behind by 31 s in a run of 60 s, and by 40 s in one of 30 s. Three consecutive runs of 100 s now gave a p99 of
10, 29 and 60 ms, a median of 4 ms, 0.77, 0.84 and 0.93 cores, and at most 113 MB.

```sh
go test ./internal/storage/index -run '^$' -timeout 0 -benchtime 1x -bench References/random -references 100000000 -directory "$PWD/out/index"
go test ./internal/storage/index -run '^$' -timeout 0 -benchtime 1x -bench LargestFirm -seconds 100 -directory "$PWD/out/index"
```

**Roofline, and the miss.** A random 64-byte read from the page cache took 1.0 µs in a loop, and a miss of the CPU caches is about 0.25 µs in the profiles.
Three levels, four tables of L0 and the buffer give 4.3 µs a miss. Pebble takes about 0.6 µs to rewrite a key, in a flat profile, and
6.4 writes give 3.8 µs an insert. Inserts are there. Misses are at two to three times theirs, and in real time at four: with cold CPU
caches a read took 2.3 µs. A node that answers all of that firm's checks has 0.25 cores to spare, which is 7 µs for both, so it
still needs more CPU than the others. One that only inserts needs about 0.15 cores.

| Change | Evidence. The first three were not measured apart |
|---|---|
| Filters below L0 are files, read by the line | A miss reads no index or data block, so the page cache needs 1.6 bytes a reference instead of 44. Each line has a checksum, and a bad one excludes nothing. Pebble still decides which tables are asked |
| A hash table, ingested as a sorted table, replaces the memtable | It is most of the row of 1 million, where the new code has not compacted yet. Statement nodes keep the memtable, because their entries must be flushed with the coverage |
| Tables of 64 and 128 MiB | 60 tables instead of 766 at 100 million, where the limit of 1,000 open ones was near. `Close` aborts a compaction, since one can now exceed its timeout |
| Key ranges for each firm in the filter | An ascending miss at 100 million fell from 5.5 to 2.2 µs |
| Paced compactions, [since removed](removed-tuning.md) | In a 10 s profile at 150,000/s, compactions were 33% of the CPU of the largest firm's five validators, which share a machine and index the same references. Pacing cut the benchmark's worst second from 1.91 to 1.39 cores. It raised the mean from 0.86 to 0.92 and the p99 of a check from 30 to 42 ms, because L0 stays deeper. One run of 130 s each |

| Rejected | Why |
|---|---|
| Mapping the filter files | 0.79 and 1.09 cores against 1.28 and 1.19 in runs of 12 s with a deep L0, but 278 MB resident instead of 114, growing with the index |
| Pacing from 16 MiB/s instead of 8 | 0.91 cores and a p99 of 51 ms against 0.89 and 25 ms, side by side for 270 s. Both cleared a backlog of 22 sublevels within 30 s, and then had 3 to 12 and 3 to 15 |
| 16 KiB blocks, for fewer system calls | 3.0 µs an insert against 2.9 at 20 million |
| One filter of all references in memory | Not built: 32 MiB give about 28% false positives at 100 million |
| Sorted runs of hashes instead of Pebble | Not built. An insert might cost 0.5 µs, but every index would be rebuilt, and ascending references would become random |

**Wrong guesses.** That ingestion saves only the inserts: it also takes the skiplist out of every lookup. And that ascending
references would not notice the change.

Keys and values are unchanged, and each version ignores the other's filters. On an old index of 100 million, a miss in calls of 50 cost
35 µs with the old code, 87 µs with the new one, and 31 to 47 µs from its first compaction on. The old code then opened that index
again and found all 735,000 references that it was asked for.

## A billion references

**Problem.** The index is never pruned, and the largest firm adds a billion references in three days at 15,000 transfers a second.

Inserting a billion takes hours, so `BenchmarkPrefill` wrote 815, 140 and 20 million straight into the three lowest levels, and 35 million were then
inserted as usual. An otherwise idle machine with a virtual disk; 32-byte random references.

```sh
run() { go test ./internal/storage/index -run '^$' -timeout 0 -benchtime 1x -directory "$PWD/out/index" -bench "$@"; }
for count in 815000000 140000000 20000000; do run Prefill -prefilled $count; done
run References/random -references 35000000; run UncachedLookups; run LargestFirm -seconds 20
```

| At 1.01 billion | Measured |
|---|---|
| Disk | 55 GB in 118 tables, of which the filters are 1.7 GB |
| Peak resident size | 107 MB |
| An insert | 7.2 µs and 571 bytes written. The last level had received only an eighth of the inserts, so the steady state is about 900 bytes |
| 35,000 inserts and misses a second, three runs | 0.93, 0.77 and 0.86 cores; p99 of a call 37, 156 and 68 ms |

| Median call of 50 misses, three alternating runs, ms | One iterator | **Up to 16 after three slow seeks** |
|---|---|---|
| Filters in the page cache | 0.84, 0.90, 1.04 | 0.94, 1.10, 1.22 |
| No page cache | 16.0, 14.5, 20.2 | 6.3, 4.8, 5.5 |
| The same, p99 | 20, 19, 32 | 7.0, 5.3, 7.7 |

A seek counted as slow from 50 µs in those runs. Since the cached calls got slower, the limit is now 100 µs, which was not timed again.
Without a page cache a miss costs 0.2 ms of CPU on this disk in both.

**What would have grown.** With 350 million references in tables of 128 MiB, a call took 0.6 ms with cached filters, 19 ms without, and 57 ms if no table
was open either (one run, overloaded machine). At most 8,192 tables stayed open, which is 20 billion references, or ten weeks. The four lookup slots
would then have been saturated at about 3,500 checks a second. So the deep levels now have tables of 1 GiB, and up to 65,536 stay open.
Opening 1,964 tables of 2,000 keys added 1.4 KB of Go heap each, beside the bounded block cache, which gives about 90 MB for 65,536. Tables of 1 GiB were not measured.

| Not built | Why |
|---|---|
| Always splitting a call | Each iterator enters every table of L0, which is much of a cached call's cost |
| Splitting by a moving average of the seek time | An overloaded processor would raise the average, and the smaller iterators would keep it high |
| One hash table on disk | It would need one read instead of six, but a random write for every insert, and a second structure to recover |
| Pruning old references | Exactly once would no longer hold for ever |

The projection in the storage guide of 0.4.0 takes 0.75 times the size ratio as a level's write amplification (3.5 to 5.4 were measured
at a ratio of 5.7), 13 ns of CPU for each byte written, and a time in proportion to the levels.

## Placement

Each index was on all five nodes of three firms: 15 copies, but only three machines in the reference layout. A run that killed
those three stopped the firm's payments, and the three machines of the largest firm lagged first at 150,000 a second.

| Option | Copies | Judgment |
|---|---|---|
| Own nodes, and one node in each of four firms | 9 | With four firms down one copy remains, which nothing can be compared with |
| **Own nodes, and one node in each of five firms** | 10 | Chosen. Two firms remain, and with five nodes a firm every node has two indexes instead of three |
| Two own nodes, and five others | 7 | It would relieve the firm's own machine, but a config that lists any one own node must keep working |

Trusting five firms instead of two would let any of five make a rerun pay twice. So the client combines a foreign answer with a
second firm's. If none answers in time it accepts the one, as it did before; refusing would stop configs that list one or two other
firms. A liar that can also silence every other trusted index therefore still succeeds. An own node's answer is never compared.

The first two of the five firms are the earlier two, and a database keeps a firm that is assigned to any node of its operator, so no
existing copy disappears. A change of scope used to rebuild everything; an upgrade would then have removed the firm's own index for hours.

## Write errors

Pebble calls `Fatalf` when a write of its manifest fails, and that panicked. Now it returns, as Pebble's source allows at those
calls. A file system wrapper rejects all later changes, so the files are as after a crash, and the worker opens them again. Two
waits in Pebble never end on a full disk, and had to go: its write stall, and the flush of its empty write-ahead log in `Open`. A failed
fsync of the directory would panic inside Pebble, so `directorySyncGuard` takes that error (`TestFailedDirectorySyncStopsOnlyTheIndex`). The first replacement of the write stall counted memtables and waited forever,
because Pebble flushes by size; only the benchmark wrote enough to show it. Each `Open` that failed on a write leaked a goroutine
with a ticker, so the worker now writes a probe file before it tries again.

## Other choices

- **Raw references, not hashes, as keys.** They are exact, and ascending ones barely need compaction. Hashes would make
  every firm the worst case. Not measured against each other.
- **No write-ahead log.** The block log is that log. The covered heights never become durable before their keys, so
  they are true after a crash, and a flush every half window bounds what is indexed again. Those heights are indexed upwards, so the
  state's window closes the gap at once. Downwards, after up to 256 heights, every check failed until the last one was done.
- **A merge operator keeps the lowest position.** Backfill runs downwards, and a client that skips the history check can
  use a reference again after the window. A read before each write would add the cost of a miss to every insert.
- **The assignment uses the number of genesis firms.** With the current number, each admission would move every index.
