# A large block can omit a timely batch

**Found by** the rerun of [a model tester's padding case](padded-share-censors-firm.md). **Open.**

**Cause.** A proposer gets up to 500 ms more for a full block, but a round's first offers have only 40 ms to spare. A block that is 8% full voids them.

**Attempts.** Both pass `TestSizeOfABlockDoesNotVoidEveryOffer`, which is expected to fail. Neither is in the product.

The figures are sums over 48 simulated runs for each rule: 10 validators, blocks of up to 2 MiB, uplinks of 20 and 50 Mbit/s, three networks, and either bursts of 20,000 rows or dropping relays. No proposer censored.

| Rule | Refusals of an honest block | Lost rounds | Honest validators demoted |
|---|---|---|---|
| The present one | 74 | 22 | 10 |
| No more time for a large block | 99 | 31 | 10 |
| Passes from 500 ms earlier, with their own limits, whose offers are sent again | 50 | 23 | 8 |

The first ends the bug, but honest proposers lose more rounds. The second only narrows it: rounds 1 and 2 have no earlier time, and a full block still owes nothing to a batch under a second old.
It also doubles the offers in a backlog, from 768 to 1,536, which fails `TestBacklogIsOfferedOnlyInPartAndHidesNoQuietFirm`.

Ten validator processes on four cores, at 60,000 transfers a second, in three alternating runs of 20 s on a shared host:

| Rule | Refusals of an honest block | p99, s |
|---|---|---|
| The present one | 0, 5, 0 | 1.9, 2.5, 2.0 |
| No more time | 0, 0, 9 | 2.4, 1.9, 2.6 |
| Earlier passes | 0, 0, 0 | 2.2, 2.6, 7.2 |

These runs are too few to rank the rules.
