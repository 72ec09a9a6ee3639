# Cost of a growing history

**Problem.** A node must start and answer as fast after years as on its first day, and operators must size its disks.
These runs test the designs of [log-sync.md](log-sync.md), [archive.md](archive.md) and
[reference-index.md](reference-index.md) at scale.

## Bytes a transfer

| Measured | Log | Archive |
|---|---|---|
| `zuvaro bench` workload (16-byte references, 12-digit accounts, groups, 31 to 36 transfers a signature): bytes a transfer | 40.0 | 26.1 |
| The same, beyond the reference | 24.0 | 10.1 |
| 32-byte references, 6-digit accounts, 50 transfers a signature: bytes beyond the reference | 17.4 | -0.4 |
| An empty height, 4 validators | 2.1 kB | 0.41 kB |

Both workloads have random hexadecimal references, which the archive compresses to half. Each signature adds about
110 bytes, so one signature a transfer needs three to four times the log space. The index takes 45 bytes for a random 32-byte
reference, and is never pruned.

## Start-up and lookups

AMD EPYC with a virtual ext4 disk, shared with other heavy jobs; single runs with a warm page cache. A lookup
reads a random height without any cache of the node, rebuilds its results tree and makes one proof; from the
archive, a directory, it also verifies both certificates.

| | 10.5 million transfers | 100.5 million transfers | 31.5 million heights |
|---|---|---|---|
| Opening the store | 31 ms | 29 ms | 362 ms |
| Memory of the store | 14 KiB | 16 KiB | 3.7 MiB |
| Start of `zuvaro node`, replaying 100 full blocks (three runs) | 4.0 to 4.5 s | 3.6 to 4.2 s | not measured |
| Its resident memory | 225 MB | 224 MB | not measured |
| Lookup in the log: p50 / p99 | 7.8 / 17 ms | 8.2 / 24 ms | 0.03 / 0.4 ms |
| Lookup in the archive: p50 / p99 | 18 / 31 ms | 23 / 44 ms | 0.3 / 4.4 ms |
| `archive verify`, transfers a second on 4 cores | 464,000 (343,000 on one core) | 425,000 | |

```sh
GOMAXPROCS=4 go test ./internal/archive -run '^$' -timeout 0 -benchtime 1x -bench FullBlocks -transfers 100000000
GOMAXPROCS=2 go test ./internal/archive -run '^$' -timeout 0 -benchtime 1x -bench EmptyBlocks -heights 31536000
```

The first two columns use generated blocks of 15,000 transfers over a million accounts, certified by four validators
with real BLS. The third uses executed empty blocks with model signatures, so its lookups include no pairing. To bound
its disk use, 15 of every 16 sealed log files were emptied and not archived; opening reads none of them. Its opening
time and memory are those of the last log file, which holds up to 96,000 empty heights. What does grow with history is
32 bytes of memory and one directory entry for each log file, and one epoch proof a day, which every start verifies.

| Index of random 32-byte references | 10 million | 100 million | 100 million, 320 MiB cache |
|---|---|---|---|
| CPU an insert, with compactions | 2.9 µs | 4.7 µs | 4.7 µs |
| Lookup of an unused reference, in calls of 5,000 / 50 | 4.1 / 7.0 µs | 12 / 24 µs | 3.5 / 6.9 µs |
| Peak resident memory | 95 MB | 194 MB | 260 MB |

Ascending references cost 0.8 µs an insert and 0.2 µs a lookup at 100 million. These lookups follow the inserts; during
300,000 inserts a second, one costs 9 to 15 µs of CPU (`BenchmarkOverload`).

```sh
go test ./internal/index -run '^$' -timeout 0 -benchtime 1x -bench References -references 100000000
```
