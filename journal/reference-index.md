# The reference index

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
so lookups stop using those filters once the table exceeds 16 times the cache. That limit is computed from the filter
size, not tuned.

At 100 million random references a miss costs 12 to 24 µs with the default cache and 4 to 7 µs with 320 MiB. The default
stays small because of the 400 MB memory target. A firm that sustains 100,000 random references a second costs each of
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
So ingesting sorted tables, which saves only the inserts, was not built.

`BenchmarkLargestFirm` with 4.2 million references, on one core of a busy shared machine. CPU a reference, in µs:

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
fsync of the directory still panics inside Pebble. The first replacement of the write stall counted memtables and waited forever,
because Pebble flushes by size; only the benchmark wrote enough to show it.

## Other choices

- **Raw references, not hashes, as keys.** They are exact, and ascending ones barely need compaction. Hashes would make
  every firm the worst case. Not measured against each other.
- **No write-ahead log.** The block log is that log. The covered heights are written in the same batch as the keys, so
  they agree after a crash, and a flush every half window bounds what is indexed again. Those heights are indexed upwards, so the
  state's window closes the gap at once. Downwards, after up to 256 heights, every check failed until the last one was done.
- **A merge operator keeps the lowest position.** Backfill runs downwards, and a client that skips the history check can
  use a reference again after the window. A read before each write would add the cost of a miss to every insert.
- **The assignment uses the number of genesis firms.** With the current number, each admission would move every index.
