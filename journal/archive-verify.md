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
