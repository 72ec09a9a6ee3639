# The baseline, and 200 validators on one machine

The tag `baseline` is commit `8d4931a6c44b55f96965a99e096a461aae46eabe`, the first that ran the whole path from
the SDK to a verified receipt. All runs here use `benchmarks/one-machine.sh CASE SEED` on an otherwise idle
virtual machine with 32 AMD EPYC cores and one disk: 200 validators, a million accounts, 15,000 transfers a
second for 60 s, default settings. In every run each row got a receipt and the ledger model agreed.

## Alternating comparison

Case `steady`, in the order run. `BIN_DIRECTORY` selects the baseline's binaries. Latencies are in ms.

| Seed | Commit | p50 | p99 | Slowest | Cores a validator | Largest RSS, MB | Lost rounds |
|---|---|---|---|---|---|---|---|
| 1 | baseline | 910 | 1,455 | 1,742 | 0.096 | 251 | 0 |
| 1 | 457e48c | 904 | 1,419 | 1,517 | 0.087 | 256 | 0 |
| 2 | baseline | 877 | 1,434 | 1,794 | 0.092 | 254 | 0 |
| 2 | 457e48c | 887 | 1,391 | 1,467 | 0.085 | 263 | 0 |
| 3 | baseline | 896 | 1,422 | 1,673 | 0.096 | 252 | 1 |
| 3 | 457e48c | 884 | 1,398 | 1,489 | 0.083 | 266 | 0 |

The baseline already met the target of 2 s. Since then CPU fell by 10% and the slowest transfer by 0.2 to 0.3 s,
and memory rose by 4%. The gain in p99, 2%, is no larger than the baseline's own range. One second of the p99 is
the block interval.

## The burst misses its target

Case `burst` sends 50,000 a second from 20 s to 30 s. The target is a p99 of 3 s. "Fresh" marks a run that
was probably the first to touch much of the virtual machine's memory.

| Commit | Seed | Threads a validator | Fresh | p99, s | Lost rounds | RSS, MB | System time in the burst |
|---|---|---|---|---|---|---|---|
| b50dc0f | 1 | 2 | Partly | 11.5 | 0 | 379 | |
| 7d11d0f, profiled | 1 | 2 | Yes | 20.2 | 6 | 502 | 14 to 71% |
| 1fa7dc0 | 1 | 2 | Partly | 49.1 | 23 | 666 | 19 to 47% |
| 1fa7dc0, profiled | 1 | 1 | No | 2.5 | 0 | 310 | 8 to 11% |
| 457e48c | 1 | 1 | Yes | 10.5 | 0 | 359 | |
| 457e48c | 2 | 1 | No | 5.0 | 0 | 318 | |
| 457e48c | 2 | 2 | No | 5.3 | 0 | 303 | |
| 457e48c | 3 | 1 | No | 5.4 | 0 | 323 | |

The cause is CPU. 200 validators have 0.16 cores each, and even the best run left only 3 to 10% of the machine
idle. A validator then used 0.139 cores: execution 24%, Ed25519 23%, code outside Go (probably the SHA-256
assembly) 13%, Merkle trees and commit 11%, decoding 5%, BLS 5%. Any further cost becomes a backlog. The system
time is most likely page faults: it rose with the resident size, and the profile charges it to the code that
writes new memory.

| Change | Reason | Effect |
|---|---|---|
| Resize the reference window only 12 heights before it fills (1fa7dc0) | Three heights of the burst made every validator build a table for a whole window at that rate: 15% of the profile | The rebuild left the top of the profile. Alone it did not prevent the worst run |
| One thread a validator above four validators a core (457e48c) | Context switches | 4% less CPU in one pair of runs |
| Timeouts that grow with the previous height's duration (ebada13) | A lost round discards the work on its block, and the next block is larger | No run after it lost a round. Not measured by itself |

Wrong guess: the step from 49.1 s to 2.5 s looked like the effect of the single thread. The pair with seed 2
shows that it was not; the slow run had probably touched the memory for the fast one.

Not tried: merging the scalars of equal public keys in a batch verification, which would halve its
multiplication (13% of the profile); reusing the buffers of decoded blocks and overlays; and limiting a block to
what the validators recently executed in one interval.

## The evidence flood

| Commit | Change | Rise in p99 |
|---|---|---|
| b50dc0f | | 18% |
| 1fa7dc0 | Paced verification; two threads, fresh machine | 68% |
| 457e48c | One thread, used machine | 6.4% and 5.8% |

No run lost a round. The remaining rise is in the flood's first 4 s, while the offenses are verified and committed.
