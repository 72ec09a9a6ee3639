# The data path: disseminate batches first, order their keys

## Problem

With 1,500-byte packets and CUBIC, 0.2.0 had a p99 of 9.7 s between continents. Its proposer streamed the whole block, each part down
its own random tree over a full mesh. Nearly every link was idle and began each part with a window of 14 kB.
[wide-area-causes.md](wide-area-causes.md) separates the causes.

## Options

| Option | Result |
|---|---|
| Keep the path, and require BBR | 3.7 s, and operators would have to tune |
| QUIC for peer links | 256 KiB on an idle 200 ms link arrives in 150 ms instead of 507 ms. But its pacing adds 45 ms to a link that is in steady use, where TCP is at the floor of 100 ms |
| 4 or 20 TCP connections to a peer | 20 carry 256 KiB within their initial windows, but not 600 KiB. A lost packet on any of them delays the part |
| A: one streaming proposer, over trees that follow distance | Built. [data-path-comparison.md](data-path-comparison.md) |
| **B: entry nodes send batches down such trees, and the proposer streams their keys** | Chosen |

In B the bytes travel during the second in which a transfer waits for its block anyway, as a steady flow over few links, which stay warm.
A lost round sends no batch again. Every voter holds what a proposer omits, which [the inclusion rule](transfer-inclusion.md) needs.

## What each part gains

`zuvaro-testkit simulate-load`, global network, 80 validators, 5,000 transfers a second, seeds 1 to 3. Each row removes one part.

| Firms spread over the sites | p99 in seconds |
|---|---|
| Everything | 1.40, 1.39, 1.40 |
| Trees that ignore distance | 1.73, 1.69, 1.69 |
| No vote collectors at each site | 1.52, 1.53, 1.52 |
| No direct copy of a late batch for the proposer | 1.42, 1.42, 1.42 |

| 30% of the power drops what it should relay | p99 in seconds |
|---|---|
| Everything | 1.28, 1.31, 1.33 |
| A node keeps the parents that failed it | 4.61, 2.01, 2.98 |

Catching up from a near peer took 0.056 s instead of 1.93 s. With only distant peers, a retry delay that follows the round trip took
2.23 s instead of 2.52 s, and moved 8.7 MB instead of 12.3 MB.

On the cluster, the first version of B cut the global p99 from 9,716 to 1,541 ms, and the mean time from a block's time to its check
from 737 to 74 ms.

## What failed

- **Verifying only on entering the round.** With 100 ms blocks a proposer cut its block before its pool was verified, so blocks were
  empty. The next proposers now verify ahead: 1.92 s became 0.58 s in the simulator.
- **Pulling a missing batch from two parents before the proposer.** With faulty parents the pull outlasted the round, and honest
  proposers were demoted. The proposer, which must hold the batch, is now asked in time.
- **A fixed round deadline.** A firm that reveals a burst only to the proposer makes every voter pull it over a cold link. The deadline
  now allows for the slow start of the bytes that are late.
- **Proposals down the trees** were considered and dropped. A proposal is small, and a relay on its path could cost a round.

## Left open

[data-path-review.md](data-path-review.md) has what a review found. A firm with its own node can send its batches only to the proposer. With 24 validators on the global network, 0.4, 1.5 and 5.8 MB a
height raised the others' p99 from 1.30 s to 1.86, 2.20 and 3.02 s.
