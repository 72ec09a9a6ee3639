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
| Opening the store | 30 ms | 40 ms | 495 ms |
| Memory of the store | 14 KiB | 22 KiB | 7.0 MiB |
| Start of `zuvaro node` (three runs) | 1.14 to 1.16 s | 1.24 to 1.36 s | 1.15 to 1.22 s |
| Its resident memory | 197 MiB | 197 MiB | 143 MiB |
| Lookup in the log: p50 / p99 | 6.2 / 9.1 ms | 6.3 / 10.5 ms | 0.03 / 0.5 ms |
| Lookup in the archive: p50 / p99 | 14 / 21 ms | 15 / 24 ms | 2.2 / 4.7 ms |
| `archive verify`, transfers a second on 4 cores | 819,000 | 859,000 | |

```sh
GOMAXPROCS=4 benchmarks/history.sh transfers 100000000 out/history-transfers
GOMAXPROCS=2 benchmarks/history.sh heights 31536000 out/history-heights    # 47 minutes
```

The first two columns use generated blocks of 15,000 transfers over a million accounts, certified by four validators
with real BLS; a start replays 100 of them. When a start still executed those blocks, it took 3.6 to 4.5 s.

The third uses executed empty blocks over a million accounts, with real signatures at every 100th height and at the cutoffs.
To bound its disk use, 15 of every 16 sealed log files were emptied and not archived; opening reads none of them. Its opening
time and memory are those of the last log file: 300,000 such heights gave 528 ms, 7.0 MiB and a start in 1.11 to 1.28 s. What does
grow with history is 32 bytes of memory and one directory entry for each log file, and one epoch proof a day.

**Wrong guess:** that verifying those proofs at each start was negligible. A year's 365 made the start 1.65 to 1.77 s, so ten years
would have added about 5 s and broken the target for resuming commits. A start now checks the signatures of only the first, which
binds them to the chain, and links the others by their set hashes. They were verified before they were stored, and have checksums.

The cost of a growing index is in [reference-index.md](reference-index.md#an-index-that-outgrows-the-cache).
