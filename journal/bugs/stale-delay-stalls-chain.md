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

The quorum delay cannot exceed an honest validator's while an honest quorum answers. If a quorum needs their answers, they can raise it to 15 s, but could then also halt the chain.
The round is now shortened once the honest validators are back.

## One validator's stale votes lengthened the late rounds

- **Found by** a model, by reading; a test of the machine reproduced it. After 20 rounds with one stale vote each, a silent proposer's round took 5.8 s instead of 2.1 s.
- **Cause.** `lateRoundCount` grew in each round above 6 that got a late proposal or vote from any validator.
- **Fix.** It grows once the senders since its last increase hold over a third of the power. They add up across rounds, because a late proposal has one sender.
- **Cost.** In the simulation of an unmeasured one-way delay of 2 to 10 s, three heights take as long as before with 4 and 7 validators, and up to 6% longer with 31.
  Faulty validators still count toward that third once an honest one is late.
- **Test.** `TestOnlyLateVotesOfOverAThirdOfThePowerLengthenRounds` failed before the fix.

## A reconnect kept the long delay for 15 s

- **Found by** a model tester of this fix.
- **Symptom.** A one-way delay of 3 s ended with a reset of all connections. One paused validator of four then stopped commits for 10.4 to 11.5 s.
- **Cause.** The reset lost the pending pings, and the links were back before the next measurement. No other ping was sent until the lost one was 15 s old.
- **Fix.** A pending ping to a peer whose delay exceeds 500 ms is retried every second with a new nonce, and the first answer to any of them is the sample.
- **Result.** The longest gap in four such runs on real processes is 1.0 s.
- **Cost.** Such a peer gets one ping a second instead of one per round trip.
- **Test.** `TestQuorumDelayFallsSoonAfterAReconnect` failed before the fix.
