# A split upgrade stalled the chain, and the status named nobody

- **Found by** a model tester of the runbooks, on real processes.
- **Symptom.** Half of the power followed the advice of 0.4.0 at the stop, and restarted that release with the name in `completed_upgrades`. Every report said that 100% can vote.
- **Cause.** A probe's answer does not say in which protocol its sender votes. Release 0.5.0 gave the same advice at its stops.
- **Fix.** At that stop this release marks its answer, in a byte that earlier releases ignore while a node can vote. In a stall there, a voter without the marker is `not upgraded`; that includes 0.5.0. The advice now says to install the release first. The supervisor also replaces a late child of 0.4.0 that reports another branch instead of a lag.
- **Cost.** None.
- **Test.** `split at the stop` and `without an upgrade` in `TestReportGivesTheCauseOfMissingVotesAndHistory`, and `TestNodeThatHasSeenAForkCountsAsBehind`.
