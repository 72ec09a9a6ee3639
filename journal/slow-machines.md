# A minority of slow machines

**Problem.** At 100,000 transfers a second, six of 40 machines lost 27 to 40% of their time to the host. They stayed roots and relays, two sites checked blocks late, and the p99 was 46 s.

**Design.** A validator lags if, in two of four heights, it commits 100 ms after the quorum's decision and was busy for two thirds of the height. A node that only got its data late was not busy.
It is then a leaf of every tree for a minute, and claims no slow uplink. At most half of a site does so, because under a general overload the others fare no better.

**The simulator showed no gain.** With a sixth of the machines four times slower, three seeds had a p99 of 1.2 to 2.6 s before, and 1.6 to 2.1 s after. Its tail came from slow proposers,
which cut small blocks or lose their round, and it delays a relay's messages little. The change was kept on the evidence of the cluster's trace, and its gain by itself is unmeasured.

Sorting the ranking by speed was rejected on paper: one change would move most parents.
