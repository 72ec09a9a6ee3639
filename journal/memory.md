# Memory

## A validator's resident size kept rising

**Problem.** At 15,000 transfers a second, the largest size in each five minutes was 320, 329, 334, 341, 351 and 356 MB.

**Method.** Three validators that index all firms, a million accounts, a shared machine. Every 5 s, one node's `/proc/PID/smaps` and
Go metrics were read, and every minute a heap profile. All figures are from single runs.

**First cause: the index's block cache.** At 45,000 a second with 333 ms blocks, the live Go heap stayed at 144 to 153 MB, while the
malloc arena went from 42 MB at 2 million references to 57 at 5, 66 at 10 and 73 at 18. Bloom filters of 1.25 bytes a reference are
5.6 MB in five minutes, which fits the series above. The cache also had the unused allowance of the memtables, so it filled only slowly.
From 14 million references the four cores saturated, and the backlog took the node to 440 MB. With the
[filter files](reference-index.md), the arena stayed at 37 MB from 8 to 22 million references.

Thirty minutes at 15,000 a second at commit `60d5a57`, with two epoch changes, in MB:

| Minutes | 0-5 | 5-10 | 10-15 | 15-20 | 20-25 | 25-30 |
|---|---|---|---|---|---|---|
| Resident, largest | 292 | 301 | 301 | 307 | 308 | 310 |
| Resident, mean | 265 | 294 | 294 | 298 | 300 | 302 |
| Go's heap goal, mean | | 198 | 199 | 199 | 199 | 200 |
| All that Go has not released, mean | | 222 | 224 | 225 | 226 | 227 |
| malloc arena, largest | 36 | 37 | 38 | 38 | 38 | 38 |
| File mappings, largest | 37 | 37 | 36 | 36 | 36 | 36 |
| Huge pages within the Go heap, mean | | 99 | 97 | 101 | 102 | 103 |

**Second cause: huge page advice outlives its array.** The live heap was 156 MB in minutes 6 to 10 and 151 MB in minutes 25 to 29, yet 2 MB
in five minutes remained. Each snapshot's copy of the balances asked for huge pages, and the advice stays on the address range. The advised
ranges grew from 82 to 120 MiB. There, one touch makes 2 MiB resident, although Go counts most of it as released. So only long-lived
arrays should ask for huge pages. With that change (`401ed77`), the mean of 200 validators on 40 machines
stayed at 256 MB for [the last 15 of 30 minutes](figures-0.2.0.md#30-minutes), and the largest rose by 3 MB. Those index two firms each, so the
two runs do not isolate the change.

**What still grows**, from reading each long-lived map and slice of a node:

| Structure | Growth |
|---|---|
| The log's extents | 32 bytes a file: 4.5 MB a year at 15,000 a second, without pruning |
| Pebble's metadata | One record for each table; not measured |
| Epoch proofs | One a day, and a validator set for each change |
| The list of committed evidence | One entry a case; see [evidence-retention.md](evidence-retention.md) |

The caches of tokens, clients, blocks and statements have limits. A backlog is in the Go heap: with the cores overloaded by other
processes a node reached 670 MB, and was at 406 MB a minute later.

## `transfer submit`

Each row's result kept its proof until the end. A repeat has a proof of its own, of about 800 bytes. Now receipts are written as they
arrive, and a row keeps 32 bytes of its result. A million rows, with the command and one validator on four shared cores, alternating.
Each build ran with its own node and SDK:

| | Before | Now |
|---|---|---|
| First run | 7.8, 7.8, 7.8 s; 927, 1,041, 978 MB | 8.9, 8.8, 8.0 s; 591, 543, 582 MB |
| The same file again | 16.6, 15.7, 16.2 s; 2,349, 2,282, 2,337 MB | 13.2, 13.7, 12.7 s; 597, 585, 596 MB |

A first run takes up to one block longer. The share of the SDK's [admission window](saturation-scheduling.md) in that was not separated.
First runs against one node build, on two cores:

| Pending rows | GC percent | Seconds | MB |
|---|---|---|---|
| The earlier command: 524,288 | 100 | 7.9, 6.9, 6.5 | 1,018, 925, 927 |
| 524,288 | 50 | 6.6, 11.0, 9.6 | 734, 714, 730 |
| 262,144 | 100 | 6.5, 8.6, 9.7 | 678, 740, 678 |
| **262,144 (chosen)** | **50** | 8.3, 9.5, 11.0 | 570, 599, 576 |

**Wrong guess:** that every row could wait for its receipt file. Two cores wrote 8,000 files a second, which would have delayed the last
of a million payments by 90 s. Only repeats wait now.

**Not built:** range proofs in `GetReceipts`. A rerun spends 40% of its CPU on one proof for each row.

## Verifying receipts

`zuvaro verify` took one file a process: 27 ms with 4 validators, and 170 ms for the genesis of 200. It now takes a directory.
`BenchmarkCheckReceipt` on one shared core, three runs each:

| | Parsed JSON trees compared | Texts compared first |
|---|---|---|
| No cache | 1.8, 2.0, 2.9 ms | 2.0, 2.5, 2.6 ms |
| `NewCachingScheme` | 0.34, 0.33, 0.50 ms | **0.19, 0.19, 0.19 ms** |

Nine tenths of the rest is `encoding/json`. A million files (400,000 receipts, and hard links to them) took 137 s and 151 MB on two cores.

The TypeScript library takes 0.38 ms for each of 10,000 receipts. Its command takes 0.65 to 0.82 s with 4 validators, and 6.8 to 9.4 s
for the genesis of 200, at one pairing check for each proof of possession. A randomized batch would be faster, but we would have to
write it, so it was not built.
