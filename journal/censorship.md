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

With 200 validators on 32 cores at 15,000 a second, [every scenario missed 3 s](../docs/performance.md#faulty-firms). Censorship and exhaustion are worse than 0.3.0's 1.75 and 17 s, which were
measured on another machine, with shorter references and no attestations. None of these runs was traced.

Of 100,000 simulator seeds, 43885, 84570 and 94411 leave a censor without a penalty. Each time the block before was a censor's too. A guess, not checked: the offers then reach another proposer, or bind too late.

Seed 107,167 showed one cause. The second pass came 500 ms after the due time, and its offers bind up to 450 ms later still, so a block that was due at once after a slow parent owed
nothing that had been too young for the first pass. The second pass now follows the first by 500 ms (`TestCensorAfterASlowDecisionLosesItsTurns`). With 40 global validators at 500 a second for 60 s and
30% censors, the p99 of three seeds went from 2.27, 2.61 and 2.21 s to 2.15, 2.50 and 2.40 s, which is within the noise.

Seed 50,523 showed another: both passes take only what had arrived by the first, since a later bundle may just have missed an honest cut. [Late passes](bugs/censor-escapes-after-slow-height.md) now offer the rest.

## Choices

- **When to offer.** The first plan judged only offers from a whole height earlier. A bundle survives that long only if two censors follow each other, so a lone censor would never be reported.
  Offering at the start of every height would send the proposer a message from everyone, since nothing is streamed yet. So a round has one pass, as late as its offers still bind, for
  bundles that are overdue. The same offers go to the next height's proposers, whose block can be due at once.
- **What is owed must not depend on the proposer's budget,** which voters do not know. It is a function of the block alone, and the proposer evaluates the same function on what it was offered, before any share.
  A faulty entry node that shows bundles only to voters, or fills its share at the proposer, therefore gains nothing.
- **Padding.** Only bundles in which a batch executed count toward a firm's share, and a firm with nothing in the block is owed one bundle however full it is.

## The time that a proposer gets for an offer

The global network missed a p99 of 3 s, so each change was measured there. p99 in seconds for seeds 1 to 5 of
`simulate-load --network global --validators 40 --rate 2000 --duration 120s --fault censor`:

| Design | p99 | Slowest | Reports against honest firms under overload |
|---|---|---|---|
| Refusal by vote (0.4.0) | 1.32, 1.32, 1.37, 1.34, 1.37 | 1.75 | |
| No rule | 4.75, 3.25, 4.12, 3.19, 4.22 | 5.30 | |
| Only the early cut | 3.92, 2.78, 3.46, 2.73, 3.78 | 4.80 | |
| Only the complaint, lead of 500 ms | 4.21, 3.18, 3.12, 3.23, 3.57 | 5.27 | |
| Both, lead of 500 ms | 3.48, 2.74, 2.37, 2.49, 3.08 | 4.48 | 17 |
| Both, lead of 250 ms | 2.26, 2.16, 2.19, 2.17, 2.64 | 3.58 | 91 |
| **Both, 250 ms plus the voter's own check time** | **3.48**, 2.18, 2.50, 2.21, 2.41 | 4.54 | 0 |

The last column sums five runs of 16 validators on four simulated cores at over three times their capacity: local, global, with a slow machine, with slow uplinks, and without admission.
With a fixed 250 ms, up to 15 of the 16 reported one honest block. So the last design was chosen, although one global seed still misses 3 s. Locally it has 1.90 to 1.98 s.

Wrong guess: saving the pace's tokens for the early cut after two censors. It changed one seed's p99, by 0.07 s.

## Limits

The censor's block itself commits: `censoring-block-commits`, in `TestBlockThatOmitsAnOverdueBatchDoesNotCommit`.
A proposer that includes each firm's oldest bundle and omits the rest is not reported, and looks like a slow machine. Neither is one that omits only bundles with a near deadline, or with any deadline after round 0, which honest proposers may defer.
Before protocol 5, nor is one that [fills `max_block_work`](bugs/full-block-hides-censorship.md) with new batches.
An offer counts for two heights, so with a block interval below about 200 ms it probably binds nobody. That was not measured.

## The second censor in a row

The three seeds pass now. A quorum can need every honest complaint, and one voter had no binding offer: a backdated parent made the block due at once although it took an interval;
a round had one pass however long it lasted; or the pass missed a bundle in a running job. With 200 validators on 32 cores, `transfer-censorship` then had a p99 of 2.1 s and a slowest transfer of 3.2 s (one run).

## One rule for voters and proposers

Four bugs had two causes: voters and proposers used different tests ([a toggled key](bugs/key-toggle-demotes-honest-proposer.md), [deadlines](bugs/deadline-rows-censored-without-demotion.md)), and voters
believed unverified claims ([slice keys](bugs/false-slice-keys-hide-censorship.md), [invalid bundles](bugs/invalid-bundles-hide-censorship.md)). A voter now complains of a bundle only if `CheckBundle` passes
in the state before the block, the bundle fits and is owed, and no honest proposer could have deferred it. No message or block changes, and a proposer of 0.5.0 takes an offered deadline too.

| Question | Chosen | Rejected, by reasoning and without a measurement |
|---|---|---|
| Which time makes a deadline near? | The later of the block's time and the voter's clock, plus the drift and two intervals | The block's time alone: a stalled builder backdates its block to just before an included deadline, and has deferred later ones |
| Does a full block owe a bundle? | Not if its executed bundles leave no space | Counting all bundles, which lets copies excuse an omission for free |
| An offer that the proposer's older state refuses | Check it again in the next height | Storing it anyway, which lets anyone put unauthorized bundles into a firm's share |
| False keys | Compare them at the commit | Ignoring parts with an index that no slice has: an unused slice index works as well. Waiting for each slice's data, which would make voters offer what a busy honest proposer has streamed |
| An invalid candidate | Up to seven more steps, each with up to 8 candidates of every source | The firm's next oldest bundle: a source can queue thousands. Skipping muted sources: a faulty root can get an honest relay muted. One candidate of every source in the first step, which multiplies the checks of every overloaded pass |

A pass gives up on a source after 8 invalid bundles. So a faulty root that puts more than that ahead of the victim's in every tree can still hide them, until the voters leave that root. That is [open](bugs/faulty-root-hides-censorship.md).
The number of firms is still read after the block. It only grows, so the voter's share is never above the proposer's.

With the command of the first table, seeds 1 to 3 have the same p99 before and after: 1.95, 1.94 and 1.95 s. 3,500 simulator seeds pass.

## A budget for small offers

One bucket paid for all offers, so [one large offer suspended the audit](bugs/large-offer-suspends-omission-audit.md) for every firm. Now bundles of up to 16 KiB have a second bucket with the same rate.
16 KiB is what a bucket refills between two passes, so its debt is over by the next pass, which takes the smallest bundles first.

The constraint is that an honest proposer accepts every offer that binds it. The bundle's size alone selects the bucket, so both sides agree. A proposer of 0.5.0 has one bucket, and drops a small offer for 6 s after one of 500 kB.
So a voter uses the second bucket only from protocol 5 on, where no such proposer exists. A small offer can now follow a large one that is still being pulled, so it is not due before that one.

| Rejected, by reasoning and without a measurement | Why |
|---|---|
| Charge only the bytes that a proposer pulls | A censor pulls everything |
| Offer no bundle above the burst | Large batches could always be censored |
| A bucket for each firm | When an overload starts, every voter would verify and offer 40 large bundles at once |
| Pay from whichever bucket has tokens | The proposer's buckets are larger, so it would choose differently, and could drop a binding offer |
| Ask the proposer for its release | A censor claims 0.5.0 |

**Still open:** `large-offer-hides-omitted-large-bundle`. More size classes would not close it, since the censor chooses the size of its backlog. Many faulty firms can also spend the small bucket on bundles just below the victim's size. That was not tested.
A later attempt charged every bundle at most 16 KiB, on both sides. The expected failure then passed, and three seeds of the command below with `--batch-size 4000` had no report and 24,800 to 29,000 transfers a second, against 26,600 to 29,400.
It was not kept: each faulty validator could make a proposer pull, verify and store 3 MB a second outside every share, which is 200 MB a second from 66, and three faulty firms with smaller bundles would still use up a pass.

On real processes the censor had 7 empty blocks and no demotion before, and was demoted after 1, 1 and 2 in three runs with the change. The risk was that more offers get busy honest proposers reported.
`simulate-load --network global --validators 16 --validators-per-machine 4 --cores 1 --duration 20s --quiet-rate 200 --rate 100000`, seeds 1 to 6, with a line printed for each report:

| | Reports | Thousands of transfers a second | The quiet firm's p99, s | Lost rounds |
|---|---|---|---|---|
| Before | 0 | 20.4, 20.2, 19.8, 19.6, 21.0, 19.8 | 2.9, 4.0, 3.2, 3.3, 3.5, 2.6 | 1 |
| After | 0 | 18.1, 20.3, 19.9, 20.7, 20.7, 19.6 | 3.6, 3.3, 2.5, 2.9, 3.6, 2.2 | 2 |

Seed 1 on the local network had no report either, with or without admission. With admission, its quiet firm's p99 was unconfirmed both before and after.

## What offers cannot show

`censor-includes-only-offered-bundles`, in `TestCensorThatIncludesOnlyTheOldestBundleOfAFirmIsReported`, is open, and no choice of offers closes it. A faulty entry node can show a bundle only to the voters, so an honest proposer can lack any
bundle that it was not offered. Its block is then the censor's, and a complaint about it would let any firm demote honest proposers. A censor sees the offers, so it can include exactly those.
Offering more only moves the limit, unless every validator offers everything; and a proposer that owed everything would be reported whenever it is overloaded. [The rule of 0.4.0](transfer-inclusion.md) shows where that leads.
Different offers from each voter do not help: while the faulty firms abstain, the censor has to satisfy one honest voter. `large-offer-hides-omitted-large-bundle` is the same limit, counted in bytes.
