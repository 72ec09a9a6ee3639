# Commits resumed more than 5 s after a quorum's return

**Found by** the recorded [fault runs](fault-runs.md): 5.3 to 7.6 s, with 200 validators under load on 40 machines. Each miss took several rounds.

**Cause.** The timeouts of failed rounds added up. [Probes](probing-ahead.md) ended only rounds 0 to 2, so each later silent proposer cost a whole, growing timeout.

**Fix.** Probes apply in every round, and cover the next two. Their timeout grows with the round, so a slow network still decides.

**Cost.** Up to four probes from each validator in a late round.

**Test.** `TestCommitsResumeWithinFiveSecondsAlthoughTheFirstRoundsFail`: after a power loss of 19 simulated validators, the first six proposers hang. Commits resume after 2.6 s instead of 5.3 s.

**Not confirmed.** The 40 machines were not available, and why their rounds failed is known only in part. Nothing smaller reproduced their miss. Of 309 simulated outages of four
validators the slowest took 3.5 s. When 64 validator processes were killed at 15,000 rows a second, the first receipt came within 4 s of the restart, in three runs each before and after the fix.

**Not taken.** `4c0dabd` has no strict round for four heights after a stall, which saved one round on the cluster. A round without a possible polka then waits for the
decision timeout, which took one of its simulated outages to 6.4 s.
