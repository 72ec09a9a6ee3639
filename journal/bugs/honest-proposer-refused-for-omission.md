# An honest proposer's block was refused for an omission

This describes 0.4.0. [Votes no longer depend on the pool](../censorship.md), and docs/guarantees.md has what remains as assumptions.

**Found by** the simulator: seed 168412, the only failure among the first 200,000 on commit `1e61232`.

**Symptom.** On timely links, three of five honest validators refused an honest block. With the faulty validators, their complaints could demote its firm.

**Cause.** Voters begin their offers about 160 ms before a block is due. An earlier block answers for what they could have offered, so an honest proposer must not be early.
This one cut 263 ms early, and lacked a batch that a faulty entry node had shown to the voters. It timed its cut from the last proposal that it had seen, which was a faulty one of a lost round.
Reading gave three more ways to an early cut.

| Why the block was early | Fix |
|---|---|
| The proposer saw only the proposal of a lost round | Before the due time, it cuts no sooner than an interval after the parent's first certificate, less a quorum's round trip |
| A faulty proposer showed it the parent before the voters | The same |
| It got the parent by catch-up, and cut at once | The same, from that commit |
| After a parent from the future, round 0 ended at once, so it [took itself for late](later-proposer-waits-twice.md) | Voters then begin their offers at once. A block that comes later still answers for its due time |

**Tests.** `TestHonestProposerDoesNotCutBeforeTheOffers` and `TestProposerOfRoundOneAfterAParentFromTheFutureGetsTheOffers` script the four cases, which all failed before the fix. They replace the test that
replayed the seed. The checkers are unchanged. Two temporary variants of the timely runs gave:

| Variant | Runs | Failed before | Failed after |
|---|---|---|---|
| Ten batches a second are announced to all but the proposer | 4,000 | 27 | 0 |
| A censor, and more audited batches | 3,000 | 1 | 0 |

**Cost.** None while the parent's time has passed on the proposer's clock. Otherwise the block is later by the time that the parent's first certificate took beyond a round trip. A proposer that
gets such a parent by catch-up alone, over 250 ms after the voters, can now be late.

## Still open

Both cases need a batch that a voter has and the proposer lacks. Their tests are expected to fail.

| Case | Result | Test |
|---|---|---|
| The proposer's clock is ahead, by 400 ms in the test | Voters refuse and complain | `TestProposerWhoseClockIsAheadGetsTheOffers` |
| After a lost round, a voter is more distant from the proposer than a quorum is | It refuses. That costs the round if faulty validators abstain, but such voters are too few for a demotion | `TestProposerOfRoundOneGetsTheOffersOfADistantVoter` |

**Attempt.** Offers throughout the round pass the first test. But old batches then use up a round's limit, and in `TestBacklogIsOfferedOnlyInPartAndHidesNoQuietFirm` no validator refuses a censor.
`4c0dabd` tried letting only sent offers bind after a parent from the future, and 29 of 12,000 runs failed. A proposer cannot tell its fast clock from a late parent, and waiting for the most distant voter would let a faulty one delay it.
