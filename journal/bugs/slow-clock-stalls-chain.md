# One slow clock in a bare quorum stalled 40 firms for over 80 s

**Found by** a model tester.

**Symptom.** With 13 of 40 validators down, one of the others resumed with its clock 10 s behind. No block committed for 81 to 85 s.

**Cause.** That validator refused every block as too far ahead, and [polled the other clocks](fast-clock-deadline-stops-payments.md) only after refusing firms with over a third of the power. That takes two rounds with 4 firms, and at least 14 with 40.

**Fix.** It also polls at the second refused round of one height. The median's safety does not depend on what starts a poll.

**Not taken.** A poll at the first refusal would let any one faulty proposer make every validator write to every other.

**Cost.** Two faulty proposers in a row can cause such a poll, at most once a minute: after a poll that confirms its clock, a validator waits for a third of the power again for that long. So a clock that jumps within that minute
can still stall a bare quorum until the minute ends. The tester's longest gap is now 1.0 s (one run).

**Test.** `TestSecondRefusalOfAHeightStartsAPollUnlessOneHasJustConfirmedTheClock`.
