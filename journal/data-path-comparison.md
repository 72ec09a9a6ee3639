# Two data paths, compared

## Problem

On stock TCP between continents, 0.2.0 had a p99 of 9.7 s. Two designs could fix that, and the choice also decides capacity and
censorship resistance. Both were built on the same relay trees, pulls and consensus, so that they differ only in the data path.

| Design | Path of a batch | Commit |
|---|---|---|
| A, one streaming proposer | Entry node, the next three proposers, then as a stripe of a slice to each site's root and down a tree | `560a34d` |
| B, dissemination before ordering | Entry node, each site's root, down a tree. The proposer streams only keys | Its parent, `16d7aa2` |

The figures are from both designs on `d28cd11`, a few commits earlier. "B now" has the data path of `afd6542`, with the inclusion rule and site collectors.

## Making A as good as it could be

| Change | p99 with 100 ms blocks | p99 at 150,000/s |
|---|---|---|
| Stripes go through the proposer's own root, over links that its site's proposers share | 1.58 s (one seed) | 3.85 s (one seed) |
| Entry nodes also forward to the next height's proposer, which warms that link | 1.58, 1.25, 1.05 s | 2.32, 2.38, 1.98 s |
| Instead, straight from the proposer to all roots | 1.19, 1.50, 1.21 s | 2.65, 3.45, 2.97 s |
| **Instead, pieces of 12 KiB, each through another validator of the proposer's site** | **0.64, 0.63, 0.61 s** | **1.92, 1.45, 1.40 s** |

`stripeRoute` in that commit selects the route. The first guess, few warm links, was wrong. A site's links carry slices only while
the proposer is there, so they are idle again at its next turn, and a block that is late makes the next one larger. Many cold links,
each within its initial window, did better. The price is that every validator of the site is a relay that nobody audits.

## Simulator

`zuvaro-testkit simulate-load --validators 80 --validators-per-machine 2`, seeds 1 to 3, 15,000 transfers a second for 10 s. With
`--fault` it ran for 20 s, and at 150,000 a second with 40 validators for 6 s. Work takes no simulated time. Every batch was confirmed.

| p99 in seconds | A | B | B now |
|---|---|---|---|
| Local | 1.01, 1.01, 1.01 | 1.01, 1.01, 1.00 | |
| Regional | 1.11, 1.11, 1.11 | 1.11, 1.11, 1.10 | |
| Global | 1.31, 1.32, 1.31 | 1.31, 1.30, 1.31 | |
| Global, 100 ms blocks | **0.64, 0.63, 0.61** | 1.98, 1.99, 1.96; repaired 0.59, 0.60, 0.58 | |
| Regional, 150,000/s | 1.13, 1.12, 1.13 | 1.12, 1.12, 1.12 | |
| Global, 150,000/s | 1.92, 1.45, 1.40 | **1.33, 1.31, 1.31** | |
| Global, 30% drop what they should relay | 3.74, 2.31, 4.12 | **1.35, 2.63, 1.98** | 1.29, 1.30, 1.29 |
| Global, 30% propose empty blocks | 3.17, 4.02, 3.03 | 3.16, 3.99, 3.01 | **1.85, 1.44, 1.45** |

| Global, each validator and second | A | B |
|---|---|---|
| Data messages at 15,000/s; at 150,000/s | 156; 1,020 to 1,140 | 115; 550 |
| Data messages with 100 ms blocks | **133** | 183 |
| Bytes between sites at 15,000/s; at 150,000/s | 43 kB; 0.85 to 1.37 MB | 27 kB; 0.48 MB |

- A exposed a fault of B. A proposer verified its pool only on entering its round, and with short blocks cut its block before that was
  done. The repair lets the next proposer verify ahead.
- With dropping relays, two copies of each piece gave A 3.15, 3.38 and 1.92 s, and the route through the own root 3.02, 1.69 and 3.26 s.
  Erasure coding was not tried.
- Seeds 1 to 3 flatter B there. With seeds 4 to 9, B now has 3.10, 4.61, 2.03, 2.71, 1.78 and 5.79 s, and loses up to 3 rounds while the trees heal.

## Cluster

200 validators on 40 machines, MTU 1500 and CUBIC, one run of 30 s each. The local network and 150,000 a second were not run.

| p99 in seconds, and cores a validator | A | B |
|---|---|---|
| Global | 1.59, 0.090 | 1.56, 0.090 |
| Global, A's two other routes | 1.60, 0.086; 1.60, 0.082 | |
| Global, 100 ms blocks, A through the own root and B before its repair | 2.02, 0.132 | 4.73, 0.172 |
| Regional | 1.23, 0.087 | 1.20, 0.085 |
| Regional, 100,000/s | 1.30, 0.289 | 1.32, 0.265 |

## Verdict

B. With honest validators at the required rate the two tie on every network: the gain over 0.2.0 comes from trees that follow distance,
which both have. In the simulator B is better at high rates between continents, because its long links carry a steady flow and no slice waits for slow
start. Neither resists censorship by itself, but only in B does every voter already hold what a proposer omits, which the inclusion rule needs.

A is better in three ways. It sends fewer messages with short blocks, it has no pool of unordered batches to bound, and no entry node
can delay a block. In B, a firm that sends its batches only to the proposer makes everyone pull them: with 24 validators on the global
network, 0.4, 1.5 and 5.8 MB a height raised the others' p99 from 1.30 s to 1.86, 2.20 and 3.02 s, with no lost round.
