# The reference index

**Problem.** Before it signs, a client asks whether its references were ever used, so nearly every lookup is a miss. The
largest firm can send 100,000 transfers a second, about 15 validators index it, and each has less than a core. Real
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

**Chosen:** the sixth row, with 64 MiB of cache beyond the memtables and, later, an L0 threshold of 8. Row blocks take 15% more disk.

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
| L0 threshold 8, up to two compactions (chosen) | 9.4, 14.2, 15.0 |

At 100 million references the CPU of an insert is unchanged, and the bytes written for one rise from 264 to 409.

## Other choices

- **Raw references, not hashes, as keys.** They are exact, and ascending ones barely need compaction. Hashes would make
  every firm the worst case. Not measured against each other.
- **No write-ahead log.** The block log is that log. The covered heights are written in the same batch as the keys, so
  they agree after a crash, and a flush every 256 heights bounds what is indexed again.
- **A merge operator keeps the lowest position.** Backfill runs downwards, and a client that skips the history check can
  use a reference again after the window. A read before each write would add the cost of a miss to every insert.
- **The assignment uses the number of genesis firms.** With the current number, each admission would move every index.
