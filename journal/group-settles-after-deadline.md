# A pending group can settle after its deadline (open)

- **Found by** a review of the documents.
- **Symptom.** An approval settles in a block whose own time is after the deadline, by up to the drift times (round + 1).
- **Cause.** Execution compares a deadline with the parent's time, because slices execute before the block's time is known.
- **Why it is open.** That is a rule of block validity. No rule can bound the lateness by real time: a block with a polka may be decided already, so it must still commit after any stall.
- **Needed.** In the next protocol, a block is invalid if one of its actions has a deadline after the parent's time and not after its own. Every settled group then has a receipt
  from before its deadline.
- **Test.** `TestGroupSettlesInNoBlockAfterItsDeadline`, which is expected to fail.
