# Every offense within twenty heights

**Problem.** Twenty faulty proposers in a row are possible far below a third of the power, so rotating
proposers do not give an honest one in time. And a faulty key can sign more offenses than any chain can hold.

The options in this table were decided by reasoning, and the tests in `internal/core/evidence` replay them.

| Option | Result |
|---|---|
| Inclusion rule: refuse a new block that omits what was held for 5 heights | Chosen |
| Rank a full section by age or hash | Wrong guess: two halves of the network with different pools refuse each other's blocks forever. Rank depends only on used quota, and ties are equal |
| A lifetime quota | Dropped for a refilling one, so that a validator that offends at every height has every offense committed |
| One bucket of 64 for each class | Dropped for one bucket that refills by 3. Three buckets would need 18 entries a validator in each block, instead of 8, to drain in 13 heights |
| Refuse omissions in every round | Rejected: if the evidence channel starves while consensus works, a third of the power holding one identity stalls the chain |
| Waive the rule from a fixed round | Rejected: a long enough run of faulty proposers reaches that round at every height |
| Waive it once the height's earlier proposers hold over a third | Chosen: faulty proposers alone cannot get there |

**Pool size.** A pool holds as many identities of one validator as its quota. With fewer, a proposer with a full
pool could neither take an overdue identity nor fill the quota that excuses its omission.

**Announcers.** Wrong guess: ignore an announcement while a request for the same identities is out. Faulty peers
that announce and never deliver would keep a request out forever. Every announcer is now asked within 500 ms.

**Replicated identities.** A sorted list for each offender is rehashed whole, and offenses at scattered future
heights never expire, so its cost would grow with every block of an attack. They are a Merkle crit-bit trie
instead: an update hashes one path, and the offender cannot unbalance it.

**What the rule costs.** With 200 validator processes at 15,000 transfers a second on one shared 32-core machine
(one run of `evidence-censorship`), 25 faulty proposers in a row omitted the evidence. Six blocks passed, 19 were
refused, and the evidence was committed 6 heights after it was seen. The refused rounds stalled the ledger for
about half a minute (p99 32 s). Only the offender is convicted, because an omission is not provable. The run
needed 24 chosen validators with 21.7% of the power.

Each refused round took 1.3 s on an idle machine, and up to 7 s on a busy one, because every validator verified and executed
the growing backlog before it looked at the evidence. Now a header without evidence is refused at once, and after a lost
round with overdue evidence, slices wait for their proposal. The two were measured together, on an idle machine:

| Seed | The 19 refused rounds | p99 of the load |
|---|---|---|
| 1 | about 5.3 s | 8.7 s |
| 2 | about 5.1 s | 8.0 s |

A round still grows from 0.15 to 0.5 s, probably because each proposer receives and streams the backlog. A censor that adds
other evidence to its block still has it executed; that was left, because a silent proposer costs a longer timeout anyway.

**Bursts.** Only proposers verify a burst at once, so under censorship each hop of its gossip waits three to five intervals.
With 200 simulated validators, five offenses that one node saw were committed after 9 heights. A longer delay would save
more pairings in a flood, but three hops and the inclusion delay must fit in 20 heights.
