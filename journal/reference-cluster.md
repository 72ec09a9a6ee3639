# Protocol 4 on the reference cluster

**Question.** One machine of 32 cores cannot give 200 validators their 160 cores, and its emulated network ends at 80 validators. So it cannot tell whether they carry
100,000 transfers a second, or 30,000 with a signature each, and what the wait is between continents. The smallest cluster that answers this is the reference one: 40 machines of 4 cores, and two for the load.

All 42 machines had AMD EPYC processors with AVX-512 IFMA, so the path without it is unmeasured here. Each machine ran `devnet init --hosts` with one seed. One load machine sent the five
largest firms' rows, and the other the rest. Every run below that reports a p99 passed the model check.

## What the first runs found

Global network, 15,000 a second, one run each. None of these causes had shown on one machine.

| Build | Chain | p50; p99, ms | Finding |
|---|---|---|---|
| `f2f06e33` | New | 901; 1,618 | |
| The same | 10 million references | 1,212; 2,347, then 1,380; 2,570 | Three of a firm's five validators skipped its index, a devnet default. They refused 600 submissions a second, and the SDK kept choosing them |
| Every validator indexes its firm | The same | 1,034; 1,785 | Roots [claimed slow uplinks](slow-links.md) after each burst of 20 ms |
| A claim needs a lasting backlog | The same | 881; 1,572 | |
| The same, 100 ms blocks | New | 613; 1,679 | The [block budget](data-path-flow-control.md#the-budget-below-capacity) was below the load. Heights took 300 ms, and 204 ms after the fix |

**Wrong guess:** that the aged index explained the second row, since only prefilled chains were slow. The index kept up with every height. Why the SDK chose well on a new chain was not found.

Regionally, new chains had 1,354 ms at 100,000 a second for 40 s, and 1,342 ms at 30,000 signatures a second for 30 s. The first 10-minute run filled the machines' 24 GB of disk after about
520 s, and the chain stopped signing, as it should; five logs take 19 GB. The second had more space.

## Results

| Network and load | Build | p50; p99; slowest, ms | The worst firm's p99 | µs a transfer |
|---|---|---|---|---|
| Global, 15,000 | `dda24363` | 842; 1,480; 2,063 | 1,664 | 6.8 |
| | | 858; 1,514; 2,343 | 1,626 | 6.9 |
| | | 859; 1,537; 2,347 | 1,624 | 6.5 |
| | 0.4.0 | 967; 1,835; 3,400 | | 0.147 cores, against 0.10 |
| The same, 100 ms blocks | `dda24363` | 443; 1,736; 3,486 | 2,460 | 14.6 |
| | | 433; 754; 2,095 | 1,089 | 13.7 |
| | | 445; 733; 1,691 | 1,083 | 14.0 |
| | 0.4.0 | 677; 1,529; 2,430 | | 0.272 cores, against 0.21 |
| Regional, 30,000 signatures | `dda24363` | 794; 1,408; 2,486 | 1,771 | 9.8 |
| | | 805; 1,438; 2,090 | 1,661 | 9.8 |
| | | 896; 2,355; 3,271 | 2,807 | 10.5 |
| | 0.4.0 | 3,104 executed a second | | |
| Regional, 50,000 signatures, 30 s | `dda24363` | 1,938; 15,512; 19,922 | 17,316 | 10.2 |
| Regional, 100,000, 10 minutes | `7efda04a` | 847; 1,476; 3,167 | 1,738 | 3.0 |
| Regional, 100,000, 30 s | 0.4.0 | 3,550; 11,479; 14,150 | | 0.391 cores, against 0.27 |

The releases did not alternate, and 0.4.0 had a young index, which favors it.

## What remains

- **Global, 1.5 s against a limit of 1.3 s.** In an earlier run a block was confirmed 269 ms after its time, in the mean over all validators. Firms at the clients' site have a p99 near 1.37 s; the others add a hop to their own node.
  The largest firm is now the slowest, for an unknown reason.
- **100 ms blocks.** The first run missed only in its first three seconds, right after the prefill, with a client that had been idle during it. Its other seconds had 634 to 937 ms.
- **The third run with signatures** had no slow claim, refusal or later confirms. Its cause is unknown.
- **50,000 signatures a second** left the processors half idle by their own count. The entry nodes refused the excess, and blocks took 1.1 s; the limit was not isolated.
- **100,000 a second.** A block is confirmed 215 ms after its time, against five one-way delays of 20 ms. Which part of the rest is the virtual machines' network was not separated.

## A burst on one machine

200 validators on 32 idle EPYC cores without AVX-512, at 15,000 a second for 60 s. 50 are killed from second 5 to 20, and seconds 42 to 47 have 60,000 a second. Rows time out after 25 s.
The builds of each pair of rows alternated.

| Build | p99 of three runs, s | p50, s |
|---|---|---|
| 0.4.0 | Over 25, 13.7, 9.7 | 11.0, 4.3, 2.7 |
| `8b435681` | Over 25, over 25, 4.0 | 1.4, 1.2, 1.1 |
| `8b435681` | Over 25, 6.9, over 25 | 1.8, 1.3, 1.5 |
| `dda24363`, in which a starved neighbor no longer stops a root | 9.4, 8.8, over 25 | 1.3, 1.2, 1.8 |

At 5 µs a transfer, the burst needs 60 cores. Blocks kept their interval and the median is far better, but the p99 is no better than that of 0.4.0: equal shares leave the whole backlog to the largest firm.
