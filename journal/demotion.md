# Demoting proposers that waste their turns

**Problem.** A proposer that sent its proposal late and withheld the parts cost `decision_timeout` at every turn, and kept its
turns: with 29% of the power doing so, p99 was 6.5 s.

The options were decided by reasoning; only the chosen ones were built.

| What demotes | Result |
|---|---|
| A lost round, or its timeout certificate | Rejected: with 30% abstaining, 4% end a round, and so do fences and a withheld parent |
| Complaints of over a third, or over half | Rejected: faulty firms and the few honest validators that faulty relays starve would demote an honest proposer |
| A quorum's complaint at the timeout | Rejected alone: a proposer that shows its block to 4% just in time wastes the round, and is never demoted |
| A quorum's complaint before the timeout, and forwarding in between | Chosen: if no honest validator has the block at the first deadline, all complain. If one has, the others get it from an honest collector before the second |
| A sixth statement type for it | Rejected: every path of the evidence layer would have to exempt it. A complaint has its own signing domain |

**By firm.** A firm has five validators, so demoting single ones would give it five wasted turns. The first penalty is 128 heights. A firm that
wastes a turn whenever its record is clean wastes one in 4,224 heights.

**What is left to a faulty proposer.** It can be up to 350 ms late without a complaint, and can end its round by disconnecting, which costs
less than that. If its firms abstain, a few refusals of its block also
waste the round without a quorum's complaint. That cost `decision_timeout` at first (p99 4.0 s in `withholding` with 40 validators), so a prevote without
a polka now waits 200 ms longer than a proposal (2.6 s). Timeouts and complaints go to nine collectors at once, because three are all faulty too often.

## Timers

Rounds 0 to 2 need all parts within `proposal_timeout`, which does not grow before round 3, so that successive wasted turns cost the
same. Later rounds keep the old, lenient rule: otherwise a network too slow for a full block would never decide.

The parent's decision time lengthens the timers. Wrong guess: measure it from the proposal. A proposer that sends its proposal a whole interval early
and its parts at the due time then gives its successor a second more. It now counts from the due time if that is later.

The added round trip is the one within which a quorum lies, since a third of the power can inflate a maximum. In the simulator, seven validators with
100 ms blocks lose no round at one-way delays of 100 and 400 ms.

## Invalid votes

Bisecting on the consensus loop took up to 1.9 s for 66 invalid votes of 200. Bisection suits few invalid votes, and faulty ones come by
firm. A collector now spends one more pairing check on its loop, and in the background one for each firm and then one for each vote of a
firm that failed.

## Rows of a block

A valid block could hold 1.19 million short rows that failed. A new parameter would have changed the encoding of every genesis and context, so the
limit is derived from `max_block_bytes`: 349,525 rows, and half for one firm, so that a busy firm can still use an idle system.

## Under attack

`zuvaro-testkit scenario NAME --validators 40 --rate 1500`, with 33.3% of the power faulty, on one 32-core machine that other work
overloaded. Each figure is one run's p99 and maximum, in seconds; the targets are 2.0 and 3.5.

| Scenario | Before the inclusion rule for transfers | With it | After the changes for splits and collectors |
|---|---|---|---|
| `proposer-capture` | 3.5, 3.9 (also before demotion; 2,000 a second) | 5.1, 6.4 | 1.6, 2.1 (before the nine collectors) |
| `transfer-censorship` | 3.5, 4.0 | 1.3, 2.3 | 1.6, 3.3 |
| `withholding` | 2.2, 2.7 | 4.0, 4.8 | **2.4**, 2.8 |
| `invalid-votes` | 1.9, 2.2 | 9.0, 10.0 | 1.7, 2.2 |
| `resource-exhaustion` | 2.1, 2.9 | 4.7, 6.9 | **2.4**, 2.7 |

The middle runs of `proposer-capture` and `resource-exhaustion` stalled in the same five seconds, so the machine probably did.
In `invalid-votes`, the validators that distrusted a proposer ignored its proposal, got it late by forwarding, and probably refused it; a distrusted proposer now has
one proposal read each round. The faulty firms of `withholding` keep about half of their turns, because a block that few refuse demotes nobody.

### Why `withholding` misses its target

With 80 validators and 8,000 transfers a second on a busy machine (p99 2.8 s), every round lost after start-up had a faulty proposer. In most, the
proposal came late, 4 to 22 of the 52 honest validators refused it for an omitted batch, the others prevoted, and the faulty ones abstained.
That gives neither a polka nor a quorum's complaint, and costs about 0.9 s. Two such rounds in a row exceed the target.

| Option | Why it was not built |
|---|---|
| A validator that refused prevotes after all, once half of the power has | The proposer aims for a larger minority instead |
| A complaint needs only over a third | The faulty firms and one slow validator could demote an honest firm |
| Prevoters complain too if a late proposal gets no polka | A timely block that omits a few batches splits the voters as well. It would still stop the scenario's strategy, and is the next thing to try |

[figures-0.4.0.md](figures-0.4.0.md#faulty-firms) has the runs with 200 validators.
