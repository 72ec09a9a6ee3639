# A fast clock and one pending group stopped all payments

**Found by** a model tester of faults, on four processes: one stopped, and one with its clock an hour ahead.

**Symptom.** After one `group post` with a deadline in 30 minutes, only empty blocks committed.

**Cause.** The fast validator refuses a block with an action whose deadline has passed by its clock, and every quorum needed it. Each proposer put that action into each block that was not empty.

**Fix.** A proposer that has seen an undecided block with an open deadline at its height leaves out the actions whose deadline is at most 16 times as distant. After a second such block it leaves out
all with a deadline. Every fourth height leaves out none, because an overloaded network can lose the first rounds of all heights. No rule of validity or voting changes.

**Cost.** After a lost round, an action with a deadline can wait for a later height. While the clock is wrong, payments took up to 3.4 s with 4 simulated validators, and 7.2 s with 31.

**Tests.** `TestActionsThatAFastClockRefusesStopNoPayment`, `TestActionThatAFastClockRefusesStopsNoneWithADistantDeadline`, `TestEveryFourthHeightDefersNoActionAfterALostRound`.

## Still open

`wrong-clock-in-every-quorum` has two parts. The other refusals of an honest block end with the round number, or do not differ between validators.

**The refused action waits** for the clock's correction (`TestFastClockInEveryQuorumKeepsOutNoTimelyAction`). The fast validator sees what a correct one sees when a faulty proposer backdates a block
after a stall. If it accepted that, groups could settle after their deadline.
A model tester of the fix found that actions of any firm with a deadline up to 16 times as distant wait too, because proposers defer them with the refused one. That was so before the fix; no narrower rule was tried, and it has no test of its own.

**A slow clock** refuses every other proposer's block for its time, so a height waits for the slow validator's turn (`TestSlowClockInEveryQuorumDelaysNoPayment`). With 4 or 7 simulated validators
a payment took up to 2 s; with 31, up to 248 s.

*Attempt.* After prevoting in four rounds that ended promptly without a polka, a proposer dated its block 1 ms after the parent, which every clock accepts. The 248 s fell to 41 s. But in 15 of 5,000 simulator
seeds the rule fired without any clock fault, and backdated an honest block by up to 14 s. That gives receipts wrong times after ordinary faults, so it is not in the product.
