# After a pause of 15 s, the goodput stays at a quarter of a load that the network carried before

**Found by** a model tester of overload, and on the reference cluster.

**Symptom.** 48 validators with uplinks of 18 Mbit/s carried 6,000 transfers a second. After 15 s without a quorum they settled 1,300 to 1,700 a second, for as long as clients
kept sending. The 24 root roles became 100, and the block budget fell to its floor.

**Cause.** Four loops, each of which took lateness for a peer's fault and added traffic:

- The admission window shrank only at commits, so the whole backlog entered the network.
- Children left honest parents for bundles that were relayed before they were children, and became roots that pulled from the proposer.
- The block budget counted the wait for data as work, without a bound.
- Pulls, retries and attestation requests were repeated while their first copies were still in a queue.

**Fix.** [Credit from commits, one repair budget, an audit that compares the parents, and a floor under the block budget](../outage-recovery.md). The credit now [follows peak rates](../credit-and-pacing.md),
and at higher loads [a backlog stays in the trees](backlog-is-pulled-from-the-proposer.md).

**Cost.** While its backlog lasts, a busy firm's rate can only double in each height. For 10 s after a stall, a parent that omits only some bundles is kept.
With 30% dropping what they should relay, 23 of 80 simulated seeds had a p99 above 1.5 s, instead of 14.

**Test.** `TestBacklogOfAnOutageDrainsAndTheTreesKeepTheirShape`, and for the parts `TestStalledChainAdmitsOnlyWhatCommitsHaveEarned`, `TestParentIsLeftOnlyIfItDoesWorseThanTheOthers`,
`TestLateParentsAddAtMostOneRootToASite`, `TestSlowAnswersDoNotMultiplyAPull` and `TestWaitForDataLeavesTwiceTheThroughputAndIsSoonForgotten`.
