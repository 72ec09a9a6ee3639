# A row stayed unapproved after its threshold was raised

**Found by.** A model tester of the settlement functions.

**How it showed.** After `firm set-threshold none`, a funded row waited for an approval of no firm, and expired.

**Cause.** Only the opening of an instruction and an approval decided whether it was authorized.

**Fix.** From protocol 5 on, a change of a threshold, a new day of a daily one, and the upgrade itself start a review of the firm's unapproved instructions. It is a fourth phase of the closing step,
with the same budgets and a cursor in the state. In every protocol, an instruction that is not queued now lists the firms whose approval would decide it again.

**Other attempts and limits.** Queuing each row that fits a daily threshold by itself would end most of them as `approval_required` at midnight, so the review first summed them. That [held back funded rows](unfunded-row-keeps-funded-row-unapproved.md), and now such rows stay open. A review before the release would
settle a block earlier, but the vote on a block must know the earliest deadline that it can settle. A posted group still settles only in an approval.

**Cost.** The row settles one block after the change. One index entry for each approving firm of an unapproved instruction.

**Test.** `TestRowSettlesAfterItsThresholdIsRemoved`, `TestNewDayQueuesOnlyTheRowsThatFitTheDailyThresholdTogether`, `TestReviewOfManyRowsContinuesInLaterBlocks`.
