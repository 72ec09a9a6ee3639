# An unfunded row kept a funded one unapproved

**Found by.** A model tester of protocol 5, before its release.

**How it showed.** A daily threshold rose to 100.00. Of two rows of 80.00, the funded one stayed unapproved, even after the older, unfunded one was cancelled.

**Cause.** The [review](raised-threshold-leaves-row-unapproved.md) counted each row that it queued towards the day's sum, although that row might never settle.

**Fix.** The review queues each instruction that fits by itself. Only settlements count, and the release [returns those that no longer fit](queued-row-fails-instead-of-awaiting-approval.md).

**Cost.** After a review, a funded row beyond the day's sum uses a leg of the firm's release budget once.

**Test.** `TestUnfundedRowUsesNoPartOfARaisedDailyThreshold`.
