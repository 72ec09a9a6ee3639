# The lookup of a group that expired just before a stop never ended

- **Found by** a model's reading of the code, and reproduced in a test.
- **Symptom.** If the last block before a stop reached a group's deadline, its lookup got `NODE_BEHIND`, which clients retry until their timeout.
- **Cause.** The node waited for the next block, which records the expiry.
- **Fix.** A stopped node answers at once with `HISTORY_UNAVAILABLE`, and says that the group has expired unpaid. The SDK returns that error once every node has given it.
- **Rejected.** The receipt of the post: it says `pending`, while `ListGroups` says `expired`.
- **Cost.** The expiry has no receipt until the chain resumes.
- **Test.** `TestLookupOfAGroupWhoseExpiryAStopPreventsIsNotRetried`.
