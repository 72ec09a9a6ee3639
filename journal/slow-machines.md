# A minority of slow machines

**Problem.** At 100,000 transfers a second, six of 40 machines lost 27 to 40% of their time to the host. They stayed roots and relays, two sites checked blocks late, and the p99 was 46 s.

**Design.** A validator lags if, in two of four heights, it commits 100 ms after the quorum's decision and was busy for two thirds of the height. A node that only got its data late was not busy.
It is then a leaf of every tree for a minute, and claims no slow uplink. At most half of a site does so, because under a general overload the others fare no better.

**The simulator showed no gain.** With a sixth of the machines four times slower, three seeds had a p99 of 1.2 to 2.6 s before, and 1.6 to 2.1 s after. Its tail came from slow proposers,
which cut small blocks or lose their round, and it delays a relay's messages little. The change was kept on the evidence of the cluster's trace, and its gain by itself is unmeasured.

Sorting the ranking by speed was rejected on paper: one change would move most parents.

## The cluster's trace

That run executed 74,000 a second. Each validator's metrics were read every second.

| Machines | Processor use | Time taken by the host | A block was checked after |
|---|---|---|---|
| Five of 40 | 84 to 97% | 8 to 40% | 0.9 to 2.9 s |
| The others at their two sites | 38 to 79% | 0 to 27% | 0.2 to 0.7 s, with 600 to 1,500 pulls in 15 s |
| The other two sites | 31 to 81% | 0 to 34% | 0.1 to 0.4 s, with under 100 pulls |

A quorum had capacity to spare. But the saturated machines stayed roots and relays, so their subtrees were as late as they were. Their queues were long for lack of processor time,
so they claimed slow uplinks, which gave every parent 2 s and rationed the entry nodes. Some entry windows fell below 14,000, for a firm that sent 24,000 rows a second.

**Wrong guess:** that the fault in that run, four machines cut off, was the cause. The first second was already slow.

The next allocation had two machines at 96%. With this change and the others of that day, one run had a p99 of 5.8 s, all from a lost round in its first seconds; from second 15 on, no second exceeded 1.8 s.
No two allocations have the same slow machines, so that is no comparison.
