# A round kept its long timeouts after the network had recovered

- **Found by** a model tester of the [fix for long delays](long-delay-stops-chain.md), which caused it.
- **Symptom.** After 25 s with a one-way delay of 4 s, one paused validator of four stopped commits for 42 s in three of nine runs, and for 9 s in three more.
- **Cause.** `startRoundTimers` fixed the round's timers, and nothing shortened them. Voters wait five round trips for a silent proposer, and a proposer one for a silent voter's lock.
- **Fix.** A round whose round trip exceeds 250 ms measures it every 250 ms. If it has fallen by more than 250 ms, the timers restart with it, and none is postponed.
  A peer with a delay above 500 ms is pinged every second instead of every 5 s.
- **Result.** The longest gap in nine such runs on real processes is 4.4 s. With a lasting one-way delay of 3 s, payments still settle.
- **Cost.** A shortened round brings a complaint only about an invalid block, because its proposer may still use the longer round trip. Slow peers get up to five times the pings.
- **Tests.** `TestRoundOfASilentProposerIsShortenedOnlyIfTheRoundTripFalls`, `TestProposerStopsWaitingForLocksOnceTheRoundTripFalls` and `TestQuorumDelayFallsSoonAfterALongDelayEnds` failed before the fix.

## What peers with under a third of the power can add, by reading

- **The quorum delay** cannot exceed an honest validator's while an honest quorum answers. If a quorum needs their answers, they can raise it to 15 s, but could then also halt the chain.
  The round is now shortened once the honest validators are back.
- **`lateRoundCount`** grows with one stale vote a round from any validator. That matters only above round 6 of one height, adds half a base timeout a round, and ends with the height.
  It was left: a late proposal has one sender, so a threshold of power could keep the timeouts below an unmeasured delay.
