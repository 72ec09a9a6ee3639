# A pending group could settle after its deadline

- **Found by** a review of the documents.
- **Symptom.** An approval settles in a block whose own time is after the deadline, by up to the drift times (round + 1).
- **Cause.** Execution compares a deadline with the parent's time, because slices execute before the block's time is known.
- **Fix.** In protocol 3, a block is invalid if one of its actions has a deadline after the parent's time and not after its own. That covers proposals too.
  A proposer that finishes after its due time lowers the block's time to 1 ms before the earliest such deadline. Otherwise a firm's near deadlines would make honest blocks invalid.
- **Cost.** Such a block's time is early by at most the proposer's delay. Each action is decoded once more.
- **Limit.** No rule can bound the commit in real time: a block with a polka may be decided already, so it must still commit after any stall. Its receipt has a time before the deadline.
- **Test.** `TestGroupSettlesInNoBlockAfterItsDeadline`, `TestActionsThatExpireWhileTheirBlockIsBuiltCostNoRound`.
