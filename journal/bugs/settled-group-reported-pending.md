# A reference that had paid through a posted group was reported as pending

- **Found by** a model tester of the SDK.
- **Symptom.** The refusal of a row said "that use has the status pending", which invites a new reference.
- **Cause.** The first use of the reference is the post, and only `GetTransfer` followed it to the group's end.
- **Fix.** The SDK and the node's first outcomes do so too. A repeated post keeps its receipt, and has the group's present status.
- **Cost.** One more read for such a row.
- **Test.** `TestPostedGroupAndTransferShareTheLookalikeRule`, `TestFirstOutcomeOfARowIsTheEndOfItsPostedGroup`.
