# Commits resumed more than 5 s after a quorum's return

**Found by** the recorded [fault runs](../fault-runs.md): 5.3 to 7.6 s, with 200 validators under load on 40 machines. Each miss took several rounds.

**Cause.** The timeouts of failed rounds added up. [Probes](../probing-ahead.md) ended only rounds 0 to 2, so each later silent proposer cost a whole, growing timeout.

**Fix.** Probes apply in every round, and cover the next two. Their timeout grows with the round, so a slow network still decides.

**Cost.** Up to four probes from each validator in a late round.

**Test.** `TestCommitsResumeWithinFiveSecondsAlthoughTheFirstRoundsFail`: after a power loss of 19 simulated validators, the first six proposers hang. Commits resume after 2.6 s instead of 5.3 s.

**Not confirmed.** The 40 machines were not available, and why their rounds failed is known only in part. Nothing smaller reproduced their miss. Of 309 simulated outages of four
validators the slowest took 3.5 s. When 64 validator processes were killed at 15,000 rows a second, the first receipt came within 4 s of the restart, in three runs each before and after the fix.

**Second fix.** With probes for two rounds ahead, only three waits overlapped, and 11 hung proposers of 34 took 7.0 s. From round 3 the probes cover eight rounds, which costs up to six more
messages a validator and round. That case takes 4.8 s (`TestCommitsResumeWithinFiveSecondsAfterElevenHungProposers`). Covering 32 rounds gave the same.

**Third fix.** An outage that outlasts its epoch adds [the wait for later validators](old-backup-signs-again.md), of 3 s, and the probes began only after it. The fence's question is itself a probe, and now counts as one.
6 hung proposers of 19, 11 of 34 and 16 of 49 all take 3.2 s, instead of 4.2, 4.8 and 6.0 s.

**Still open:** `slow-resume-after-outage`, in `TestCommitsResumeWithinFiveSecondsWithALoneValidator`. A validator that is a quorum by itself waits 6 s, because one restored backup is then enough for a fork.
An intact signer mark could shorten that, but a restored machine image rolls back the mark too, so the wait stays. A wait of 4.5 s was tried: commits resumed after 4.5 s, and both tests of a restored
lone validator whose peers are 5 s late failed, with a second proposal for a height that it had passed. Until a peer arrives, the two cases have the same disk, clock and messages, so no wait passes both.

The fourth fault run's restart of 15.2 s and its four stalls of 3.3 to 7.3 s were not reproduced, and have no test. Three of the stalls fell in periods of slow disks, where
[snapshots then delayed the log](../log-sync.md#snapshots-on-the-same-disk). Neither the restart nor the stalls recurred in the sixth run.

**Not taken.** `4c0dabd` has no strict round for four heights after a stall, which saved one round on the cluster. A round without a possible polka then waits for the
decision timeout, which took one of its simulated outages to 6.4 s.
