# In an archive outage, one pruned row made the other repeats unknown

- **Found by** a model tester of reads.
- **Symptom.** A rerun with one pruned row reported five recent, readable rows as `unknown`, with the error of the pruned height.
- **Cause.** After a failed request for several blocks, the client retried only the oldest, and gave its error to all rows. It held its receipt slots meanwhile, so 16 such requests delayed every other repeat.
- **Fix.** After a failure the blocks take turns, newest first, and only the rows of a block that never answers fail. A retry holds slots only during its request.
- **Limit.** The rows that shared the request still get their results together, at the timeout of the unreadable block.
- **Test.** `TestUnreadableBlockFailsOnlyItsOwnRepeats`. No test covers the release of the slots.
