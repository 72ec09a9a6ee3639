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

**Chosen:** the sixth row, with 64 MiB of cache beyond the memtables. Row blocks take 15% more disk.

**Wrong guesses.** That the newest table format is the cheapest: most of the CPU is the cost a key of compaction, and
columnar blocks raise it by half. And that last-level filters are never worth their memory: they make a miss four times
cheaper, and lower the resident size, because data blocks no longer fill the cache. Pebble loads a file's filter whole,
so lookups stop using those filters once the table exceeds 16 times the cache. That limit is computed from the filter
size, not tuned.

At 100 million random references a miss costs 17 to 30 µs with the default cache and 3 to 10 µs with 320 MiB. The default
stays small because of the 400 MB memory target. A firm that sustains 100,000 random references a second costs each of
its index nodes 0.3 to 0.5 cores for inserts alone. Ascending references cost a quarter of that.

## Other choices

- **Raw references, not hashes, as keys.** They are exact, and ascending ones barely need compaction. Hashes would make
  every firm the worst case. Not measured against each other.
- **No write-ahead log.** The block log is that log. The covered heights are written in the same batch as the keys, so
  they agree after a crash, and a flush every 256 heights bounds what is indexed again.
- **A merge operator keeps the lowest position.** Backfill runs downwards, and a client that skips the history check can
  use a reference again after the window. A read before each write would add the cost of a miss to every insert.
- **The assignment uses the number of genesis firms.** With the current number, each admission would move every index.
