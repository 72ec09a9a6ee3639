# Rounds grew to 12 s although no message was late

**Found by** `TestCommitsResumePromptlyAfterAnHourWithoutQuorum`, which had passed only because its outage ended late in a round. **Fixed.**

Timers [grow fast](stale-delay-stalls-chain.md) only while messages arrive for rounds that are over. A validator repeats its prevote to the next proposer when it times out, and that proposer has often
left the round by then. It counted the repeat as late, so an hour of lost proposals grew a round to 12.1 s. It now ignores the previous round's prevotes, and the same hour ends at 3.6 s.

**Test.** `TestRoundsThatLoseTheirProposalsStayShort`: ten minutes had 159 rounds without the fix, against the 240 that it requires.
