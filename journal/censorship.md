# Passing over censors after the commit

**Problem.** In 0.4.0 a validator [refused a block](transfer-inclusion.md) that omitted a batch which it had offered. A busy proposer looks like a censor, so overload lost rounds,
and each lost round added work. Without any rule, each censor in a row costs every transfer one interval, for ever.

**Design.** The block commits. Validators then complain if it omits a bundle that it owed, and a quorum's complaint demotes the firm. An honest proposer that finds an omitted bundle
ends its block as soon as the pace allows.

p99 and slowest transfer in seconds, with 30% of the power proposing empty blocks. `simulate-load --network local --validators 40 --rate 100 --batch-size 10 --warm-up 0s --duration 120s --fault censor`, seeds 1 to 6:

| Design | p99 | Slowest |
|---|---|---|
| Refusal by vote (0.4.0) | 1.0 | 1.1 |
| No rule | 2.9 to 4.3 | 5.0 |
| Only the early cut | 2.3 to 3.9 | 4.5 |
| Only the complaint | 2.2 to 2.9 | 3.9 |
| **Both** | **2.0 to 2.2** | **3.2** |

So the change costs a second of p99 under censorship, and [ends the collapse](data-path-flow-control.md). On the global network, at 2,000 a second for only 30 s, the p99 was 4.3, 2.2 and 2.4 s
against 1.4 to 1.5 s. There an offer rarely binds the current proposer, and a short run has few demotions. Without faults both designs had 1.25 s.

Real processes, 16 validators and the load on 5 Xeon cores, 120 s, one run each. `zuvaro-testkit scenario NAME --validators 16 --block-interval 1s --rate 3000`:

| Scenario | p99 | Slowest |
|---|---|---|
| `transfer-censorship` | 1.46 | 2.16 |
| `withholding` | 1.80 | 2.23 |
| `resource-exhaustion` | 1.19 | 1.52 |
| `mixed-attacks` | 1.70 | 2.27 |
| `resource-exhaustion --rate 15000 --seed 2`: the faulty firms add 75,000 rows a second | 3.07 | 5.30 |

One run of `mixed-attacks --rate 25000 --seed 3` had a p99 of 305 s and lost 87 rounds. Its answers were right, and no honest firm was passed over. A test suite used the same cores
meanwhile (a load average of 72 on 32 cores), so the honest load probably exceeded what was left. It was not repeated on idle cores.

## Choices

- **When to offer.** The first plan judged only offers from a whole height earlier. A bundle survives that long only if two censors follow each other, so a lone censor would never be reported.
  Offering at the start of every height would send the proposer a message from everyone, since nothing is streamed yet. So a round has one pass, as late as its offers still bind, for
  bundles that are overdue. The same offers go to the next height's proposers, whose block can be due at once.
- **What is owed must not depend on the proposer's budget,** which voters do not know. It is a function of the block alone, and the proposer evaluates the same function on what it was offered, before any share.
  A faulty entry node that shows bundles only to voters, or fills its share at the proposer, therefore gains nothing.
- **Padding.** Only bundles in which a batch executed count toward a firm's share, and a firm with nothing in the block is owed one bundle however full it is.

## Limits

A proposer that includes each firm's oldest bundle and omits the rest is not reported, and looks like a slow machine. Neither is one that omits only actions with a deadline, which honest proposers may defer.
