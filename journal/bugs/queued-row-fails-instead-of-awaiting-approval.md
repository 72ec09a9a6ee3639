# A queued row failed instead of awaiting its second key

**Found by.** A model tester of protocol 5, before its release.

**How it showed.** Two funded rows of 60.00 were queued behind an older row, under a daily threshold of 100.00. The second ended as `approval_required` in the same block.

**Cause.** Each row fitted the threshold by itself, so both were queued as authorized. The release ended a row that no longer fitted.

**Fix.** From protocol 5 on, the release returns such an instruction to the unapproved ones, whatever it had waited for. A second key, a changed threshold or a new day queues it again.
Offsetting at first left it queued, which [blocked other rows](unapproved-row-blocks-offsetting.md), and now returns it too.

**Other attempts and limits.** [Queuing fewer rows](funded-rows-stay-queued-and-expire.md) covers the tester's steps, but not rows that compete for funds. A row that was opened while its firm had no threshold
has no id that a key could approve, so it still ends as `approval_required`. The return has no outcome, so the ledger model follows it only while no budget can end the release.

**Cost.** Such a row keeps its reservation and its room in the queue until it is approved, cancelled or expired.

**Test.** `TestQueuedRowThatExceedsTheDailyThresholdAwaitsAnApproval`, `TestDailyThresholdBoundsTheSumOfAnOffsetSet`.
