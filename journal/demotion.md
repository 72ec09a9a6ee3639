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

## Blocks that split the voters

With 200 validators, `withholding` then had a p99 of 3.57 s. In most lost rounds the proposal came late, a minority refused it for an omitted batch, the others
prevoted, and the faulty validators abstained. That gave neither a polka nor a quorum's complaint.

| Option | Result |
|---|---|
| A refuser prevotes after all once half of the power has | Not built: the proposer aims for a larger minority |
| A complaint needs only over a third | Not built: the faulty firms and one slow validator could demote an honest firm |
| Prevoters complain whenever a round gets no polka | Not built: 30% abstaining and one honest pause would do the same |
| Two ages, of which the lower causes a complaint and the higher a refusal | Not built: a faulty entry node shows a batch to a few, at any age |
| A refusal stands only if a majority refuses | Built, and **wrong**: the proposer shows its block to a third, which then withdraws. Omissions rose from 5 in 5,000 runs to 36 in 3,000 |
| The same, and a validator that lacks the block objects too | Chosen |

The price is a smaller margin. A censor needs a sixth of the power to accept its block by mistake, instead of a third. An honest proposer is demoted
if a sixth objects by mistake, the faulty third joins, and the round then fails.

## Cheaper lost rounds

Demotion alone does not meet the target: a firm saves its one wasted turn for a run of faulty proposers. So each lost round must be short.

`zuvaro-testkit simulate-load --fault waste`, `split` and `leave`, each with seeds 1 and 2: 40 validators, 300 transfers a second, 120 s, 30% of the power faulty. They
waste turns, collect nothing and cast only confirms. The table has the mean and the worst p99 of those six runs, in seconds. Without faults the p99 is 1.01 and 1.26.
A run has only a few long delays, so differences below 0.2 s are noise.

| Change | Local | Global |
|---|---|---|
| None | 1.92, 3.44 | 4.89, 6.12 |
| Only: a slow parent lengthens the timers by at most 200 ms, unless three heights were slow | 1.73, 2.16 | 4.69, 6.66 |
| Only: voters allow for the fetch of a polka's block only if they know of a polka | 1.62, 1.89 | 4.55, 5.35 |
| Only: rounds 3 and 4 keep the short timers | 1.92, 3.44 | 4.89, 6.12 |
| Only: objections | 1.59, 1.90 | 4.25, 5.41 |
| Objections, and a late abstention counts as silence | 1.65, 1.98 | 3.83, 5.21 |
| Objections, and a quorum's complaint ends the round | 1.55, 1.89 | 3.49, 4.39 |
| Objections, and the first retry of a vote after 200 ms | 1.73, 2.15 | 4.01, 6.13 |
| All, and the parent's time counts without its round trips | 1.44, 1.59 | 3.24, 4.64 |
| All, and timers start a quarter of an interval sooner after a late parent | 1.40, 1.62 | 2.84, 3.28 |

The short timers of rounds 3 and 4 changed none of these runs. They are kept because a faulty proposer of round 3 otherwise costs 5 s.

On the global network a lost round still costs about 1.05 s: 350 ms of allowance, and four round trips for the locks, the proposal, the complaints and the timeouts. Three faulty
proposers in a row therefore exceed the target, which is 1.5 s above the wait without faults. Sending the timeout with the complaint would save one round trip. It was not built, because
the faulty firms could then complete the timeout certificate and withhold the complaint.
