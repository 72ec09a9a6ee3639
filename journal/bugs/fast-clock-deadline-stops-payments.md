# A fast clock and one pending group stopped all payments

**Found by** a model tester of faults, on four processes: one stopped, and one with its clock an hour ahead.

**Symptom.** After one `group post` with a deadline in 30 minutes, only empty blocks committed.

**Cause.** The fast validator refuses a block with an action whose deadline has passed by its clock, and every quorum needed it. Each proposer put that action into each block that was not empty.

**Fix.** A proposer that has seen an undecided block with an open deadline at its height leaves out the actions whose deadline is at most 16 times as distant. After a second such block it leaves out
all with a deadline. Every fourth height leaves out none, because an overloaded network can lose the first rounds of all heights. No rule of validity or voting changes.

**Cost.** After a lost round, an action with a deadline can wait for a later height. While the clock is wrong, payments took up to 3.4 s with 4 simulated validators, and 7.2 s with 31.

**Tests.** `TestActionsThatAFastClockRefusesStopNoPayment`, `TestActionThatAFastClockRefusesStopsNoneWithADistantDeadline`, `TestEveryFourthHeightDefersNoActionAfterALostRound`.

## What that fix left

Two cases remained until the clock poll below. The other refusals of an honest block end with the round number, or do not differ between validators.

**The refused action waits** for the clock's correction (`TestFastClockInEveryQuorumKeepsOutNoTimelyAction`). The fast validator sees what a correct one sees when a faulty proposer backdates a block
after a stall. If it accepted that, groups could settle after their deadline.
A model tester of the fix found that actions of any firm with a deadline up to 16 times as distant wait too, because proposers defer them with the refused one. That was so before the fix; no narrower rule was tried, and it has no test of its own.

**A slow clock** refuses every other proposer's block for its time, so a height waits for the slow validator's turn (`TestSlowClockInEveryQuorumDelaysNoPayment`). With 4 or 7 simulated validators
a payment took up to 2 s; with 31, up to 248 s.

*Attempt.* After prevoting in four rounds that ended promptly without a polka, a proposer dated its block 1 ms after the parent, which every clock accepts. The 248 s fell to 41 s. But in 15 of 5,000 simulator
seeds the rule fired without any clock fault, and backdated an honest block by up to 14 s. That gives receipts wrong times after ordinary faults, so it is not in the product.

## The clock poll

Both cases have one cause: the validator cannot tell that its own clock is the wrong one. It now finds out. Once its clock has refused the blocks of firms with over a third of the power, so at least
one honest firm's, it asks everyone for the time. Faulty validators hold under half of any quorum's power, so the median of a quorum's answers lies between two honest clocks.
For a minute the validator accepts a block that either its clock or that median allows.

| Option | Why not |
|---|---|
| Poll at the first refusal | One faulty proposer could make every validator poll every other |
| Replace the own clock with the median | A stale median would make a corrected validator refuse honest blocks. Accepting by either clock refuses nothing new |
| Use the clocks in the health pings | They are outside the replica, so no simulation would cover the rule, and a large set pings only a sample |
| Take the proposals' times as samples | A proposer chooses its time, and a quorum of them takes many rounds |

**Cost.** The first heights still lose rounds until the third is reached, so the deferral above stays. A validator with a fast clock still loses its own turns. Faulty validators and wrong clocks
that together hold over a third of the power can now move a correct validator's bound, for a minute.

**Tests.** The two named above, and `TestWaitingRowThatAFastClockRefusesStopsNoPayment`, fail without the poll. `TestOnlyOverAThirdOfThePowerOverrulesTheClock` covers the threshold.
The test of the fast clock had looked for an open group, and did not pass with the poll either; it now waits for the action's commit.
