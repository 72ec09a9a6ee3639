# Review of the fair schedule and the pace

**Method.** A reviewer, a model that had written neither [rule](fair-schedule.md), read the code and turned each attack that looked
possible into a strategy of the [simulator](simulator.md). Attacks marked "reasoning" were not run.

## Attacks that worked

| Attack | Effect | State |
|---|---|---|
| Commit a block with a quorum that lacks the next proposer, and backdate or postdate it | 30% of the power built 53 to 55% of the blocks, with 50 ms links and intervals of 200 and 1,000 ms | Fixed: `TestWithheldParentCostsTheNextProposerNoRound` |
| Also keep sending that proposer votes of the next height from three validators, so that it asks only them for help | 33% built 59%, with 1 ms links | Fixed, same test |
| Give a third of the power the manifest, but not the slice | They lagged by over a second. One honest report joined the faulty ones, and a timely validator was absent | Fixed: `TestWithheldSliceGetsNoHonestValidatorPassedOver` |
| Announce presence and confirm, but waste every own turn | With 3 of 10 validators and 1 s blocks, a height took 1.41 s on average and at most 4.3 s, for as long as they wish | Open: nothing demotes a present validator |

After the fixes, no honest proposer lost round 0 in 2,958 runs on timely links, of which 15 reached 1,000 blocks.

## Attacks that failed

| Attack | Why it fails | Basis |
|---|---|---|
| Search the participation data; report every honest validator, and no stopped one | Faulty firms hold less than the 40% that absence needs, and honest ones more | Simulated |
| Abstain and time out at once in every honest round | A round ends early only if an honest validator also times out, which none did | Simulated |
| Propose at once, with the earliest or latest time | A polka needs a token of an honest validator | Simulated |
| Alternate the honest validators in the quorum, so that each half saves tokens | A validator that was left out pays for those heights when it commits them. The highest balance is thus bounded by one bucket | Reasoning; the pace check is that bucket, and never failed |
| Be absent at chosen heights, to steer the draw | Only the absent validator's own turns are drawn again | Reasoning |
| Fill the limit on absent power with own validators | The stopped ones then stay in the schedule, but the faulty ones lose their turns | Reasoning |
| Stall through the pace: empty the buckets, or lower the interval by governance | The bucket has no debt, so a wait is under one interval | Reasoning |

## Limits

- The share holds only while the running honest validators are a quorum. If faulty votes are needed, the faulty validators can vote
  for their own blocks alone, and then build all of them. No schedule can prevent that.
- The 20 heights of an offense are 20 block intervals. Gossip and the search through junk take the same time at any interval,
  so with 50 ms blocks 6 of 572 runs missed them. The regular runs use 200 to 1,000 ms.
- A withheld block had at most one small batch. A large one must be pulled and executed within the same extension of the timer.
