# Why the old data path took 9 s between continents

## Problem

With 1,500-byte packets, CUBIC and 0.01% loss, 200 validators in four sites 80 to 200 ms apart had a p99 of 9 s at 15,000
transfers a second. Several causes were likely, and they call for different designs.

## One change at a time

Commit `e4a5382`, which has the data path of 0.2.0. 40 virtual machines with 4 cores, clients at site 1, 100,000 accounts, one run of
30 s each, every answer checked. The last two columns are means from the block's time. Runs marked † used another set of machines.
Their processors and tunnels vary, so a difference of 10% means nothing.

| Change | p50, ms | p99, ms | Block checked, ms | Confirmed, ms |
|---|---|---|---|---|
| None | 2,753 | 8,998 | 686 | 1,018 |
| None, a million accounts | 2,718 | 9,716 | 737 | 1,080 |
| No loss† | 3,141 | 8,222 | 703 | 1,056 |
| BBR | 1,710 | 5,581 | 488 | 788 |
| No slow start after idle | 1,521 | 4,084 | 458 | 764 |
| **Initial window of 100 packets**, with a 1 MiB receive buffer | 1,153 | **1,889** | 169 | 426 |
| **500 transfers a second**† | 1,194 | **1,886** | 120 | 359 |
| Pull, retry and proposal delays of 1 to 1.5 s | 5,930 | 16,041 | 1,340 | 1,753 |
| The proposer sends to every validator itself† | 3,739 | 10,701 | 875 | 1,335 |
| Each client at its firm's site† | 1,926 | 5,324 | 648 | 985 |

**The cause is the congestion window of idle links.** A large initial window removes as much of the wait as removing the data does.
Turning off the restart after idle does half as much, presumably because most links of a full mesh have never carried a part.
A block took 1 s to confirm but a transfer up to 9 s, so most of the tail is batches that missed several proposers.

Wrong guesses: that loss mattered, and that early pulls made things worse. Longer delays nearly doubled the wait.

## Transports

A probe without Zuvaro sent one message each period across 200 ms, with CUBIC and the same loss, for 30 s. Cells are the median and
the slowest one-way time in ms, after the first 5 s; the floor is 100. With several connections each carries an equal piece.

| Message | 1 TCP connection | 4 | 20 | quic-go 0.67 |
|---|---|---|---|---|
| 256 KiB every 2 s | 507, 548 | 508, 709 | 104, 105 | 150, 181 |
| 600 KiB every 1 s | 305, 311 | 509, 716 | 308, 319 | 148, 156 |
| 16 KiB every 100 ms | 102, 108 | 102, 401 | 102, 109 | 104, 126 |
| 64 KiB every 100 ms | 102, 107 | 102, 305 | 101, 403 | 142, 326 |
| 256 KiB every 100 ms | 105, 311 | 108, 316 | 103, 403 | 149, 360 |

A TCP link that is never idle is at the floor, and so are pieces that fit the initial window. QUIC survives idle periods, but adds
45 ms to every larger message. So the new data path keeps TCP, and sends a steady stream over few links.

## CometBFT on the same machines

Version 0.40.0 with an empty application, the same 200 powers, no indexer or recheck, 8 MiB blocks, 16 KiB packets and no rate
limit. A transaction held 50 transfers of 41 bytes. The 50 validators of site 1 created them in their own process at a flat
15,000 transfers a second, and timed them until their own commit. It checks no signature, keeps no state and gives no receipt.
One run of 30 s each. A node dials the given numbers of peers at its own site and at others.

| Near and far peers, `timeout_commit` | Global p99, ms | Block interval, ms | Regional p99, ms | Block interval, ms | Cores |
|---|---|---|---|---|---|
| 2 and 1, 100 ms | **1,665** | 670 | **1,150** | 540 | 0.38 |
| 1 and 1, 10 ms | 1,675 | 770 | 1,167 | 520 | 0.32 |
| 2 and 2, 100 ms, shorter gossip and flush delays | 2,032 | 810 | 1,824 | 670 | 0.40 |
| 2 and 1, 450 ms or 550 ms for 1 s blocks | 1,741 | 1,030 | 1,567 | 1,030 | 0.33 |
| 2 and 1, 100 ms, its experimental libp2p transport | 9,543 | 1,670 | | | 0.43 |

Its few links are always warm, so it was far ahead of our old data path here.
