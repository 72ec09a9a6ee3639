# The speed of `archive verify`

**Problem.** 0.4.0 verified 409,000 transfers a second on 4 cores, of which it used 1.7, at 4.2 µs a transfer: 13 days for a year of history. The target was 400,000 a second for each core.

| Change | Why |
|---|---|
| Compare the stored results with the executed ones by their bytes | Each results root was computed twice. Roots are still compared if the bytes differ |
| Prepare slices in the goroutines that check signatures | Folding and leaf hashing leave the serial path |
| Replay the spans between snapshots at once | Execution is serial within a span. Each span compares its final state with the next one's snapshot, so nothing is left out |

These were not timed one by one, and signatures, hashing and execution became cheaper at the same time.

SeaweedFS on loopback, on the same cores; blocks of 15,000 UUID rows, 37 a signature, a million accounts. Thousands of transfers a second by the wall clock, process start included, in three runs on a shared Xeon (load 18 to 50 on 32 cores):

| Archive | 1 core | 2 cores | 4 cores |
|---|---|---|---|
| 2.7 million transfers, 1 snapshot | 465, 395, 429 | 660, 660, 700 | 771, 885, 885 |
| 27 million, 15 snapshots | 392, 373, 411 | 664, 795, 712 | 1,053, 1,201, 1,130 |

An earlier build at a load of 58 to 74 gave 324, 495 and 961 for the larger one. So one core is at the target, and below it in three of six runs, and four cores give 2.9 times one. More cores were not tried.

A profile of one core, at 2.6 µs a transfer:

| Part | Share |
|---|---|
| The account tree after each block | 24% |
| Execution and commit | 19% |
| References and leaves | 12% |
| Certificates: three for each height | 11% |
| Snapshots and the genesis state | 11% |
| Decoding | 8% |
| Reading, checksums and decompression | 7% |
| Ed25519 | 5% |

This archive has a snapshot every 120 heights, 720 times as often as by default; without that share the profile gives 430,000 a second.

**Rejected.** Computing the account tree only at snapshots would save a quarter, but a faulty quorum's false state root in between would pass, and account proofs rest on it.
Batching the certificates of several heights would save an estimated 4%.

## On an idle machine

The shared machine moved the CPU time of a transfer between 2.6 and 3.9 µs, so it could not decide the target. These runs are from an otherwise idle EPYC of 32 virtual cores without AVX-512 IFMA, with SeaweedFS on other cores, after settlement was added.
Four validators wrote the archive: blocks of 15,000 UUID rows, a million accounts and a snapshot every 300 heights, which gives the larger archive four spans. Up to four rows of the table ran at once, on separate cores.
Thousands of transfers a second, process start included. In the second run the virtual cores waited 94 s for the host.

| Transfers | Cores | Spans at once | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|---|
| 1.8 million | 1 | 1 | 382 | 395 | 487 |
| 1.8 million | 4 | 1 | 860 | 871 | 886 |
| 18 million | 1 | 1 | 487 | 410 | 490 |
| 18 million | 2 | 1 | 779 | 622 | 768 |
| 18 million | 4 | 1 | 966 | 953 | 1,123 |
| 18 million | 4 | 2, the default | 1,410 | 1,097 | 1,350 |
| 18 million | 4 | 4 | 1,533 | 1,285 | 1,523 |
| 18 million | 8 | 4, the default | 2,512 | 1,827 | 2,290 |

```sh
taskset -c 0-3 zuvaro archive verify --genesis genesis.json --s3-endpoint URL --json --parallelism 4 --to-height 1200 s3://BUCKET/PREFIX
```

One core meets the target, except where loading the genesis state is a tenth of the run. The rate scales, but not at 400,000 a core: four cores give 2.7 to 2.9 times one, and eight 4.5 to 5.2 times.
Two cores of a span are busy for 84% of the time, because execution is half of the work and mostly serial; and the CPU time rises by a fifth or more, partly because each span loads two snapshots.

| Option | Outcome |
|---|---|
| One span for each core by default | 9 to 17% faster on four cores. Not chosen: it doubles the states in memory, and the flag offers it |
| Let only the next span read the snapshot between two | Not built. It saves 0.4 s a span, which is nothing with daily snapshots, and both reads of one object are what joins two spans if the storage changes meanwhile |
| `GOGC=400` | 1 to 3% less CPU time in two pairs of runs, which is within the noise |
