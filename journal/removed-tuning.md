# Tuning without a gain of its own

**Problem.** Three optimizations had been kept on the strength of a microbenchmark, or of being cheap. Each was measured alone, and `873d041` removed them.

## Huge pages, and the AVX-512 hash function

30 copies of `go test ./internal/core/chain -run '^$' -cpu 1 -bench Block` at once on 32 threads, with a million accounts. Mean nanoseconds a
transfer for slices, `Finish` and `Commit` together, in three alternating runs:

| Build | 300,000 transfers a block | 15,000 |
|---|---|---|
| With both | 1,312, 923, 1,023 | 1,680, 1,557, 1,568 |
| Without huge pages | 1,089, 982, 1,021 | 1,634, 1,522, 1,568 |
| Without AVX-512 | 1,101, 979, 935 | 1,679, 1,505, 1,434 |

The processor family of that machine was not recorded. On a Zen 5, side by side on one core, the slices of 2.4 million transfers took
1.52, 1.66 and 1.30 s of CPU with AVX-512 and 1.49, 1.60 and 1.15 s without.

**Wrong guess:** that [a node at half the time](hashing.md#merkle-nodes) in a tight loop shows in a block. Why it does not was not examined.
Both had costs: a call to a symbol that the library does not export to Go, and [resident memory](memory.md).

## Compaction pacing

`BenchmarkLargestFirm` for 50 s on copies of an index of 27 million references, side by side on an idle machine, three runs:

| | Cores, mean | In the worst second | p99 of a check, ms |
|---|---|---|---|
| Paced | 0.54, 0.60, 0.52 | 0.76, 0.94, 0.74 | 6.8, 7.5, 6.6 |
| **Not paced** | 0.49, 0.55, 0.47 | 1.39, 1.45, 1.39 | 5.7, 6.1, 5.6 |

Pacing nearly halves the worst second, for a tenth more CPU and slower checks. It was built for five validators that compacted at once on one
machine, where now two do, and no run has shown it to lower a transfer's latency. Three pairs on an overloaded machine were inconclusive: checks fell
seconds behind in five of the six runs.

## Rate: what remains

An ordinary validator of 12 at 120,000 transfers a second has a flat profile: signatures 15%, outcome leaves 7%, the accounts tree about 10%, window keys and lookups 8%,
account lookups 4%, decoding 4%, relay trees 5%, garbage collection 3%. The rest is the index and the API, of which one among 200 has far less.
Leaves of exactly 64 bytes would save about 5%, but change every receipt, and were not built. Folding a reference no longer builds two character sets, which were 1% of the profile.
