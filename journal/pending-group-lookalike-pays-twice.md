# A posted group and a transfer with lookalike references both paid

- **Found by** a model tester of the ledger.
- **Symptom.** `INV-8` as a transfer and `inv-8` as a posted group paid the same accounts and amount, in either order.
- **Cause.** A post was compared only as an action. Its rows are in no reference window, and enter the index only when the group ends.
- **Fix.** The SDK and the entry node ask about each row of a post. The index has the rows from the post on. Lookups and admission also compare transfers with the groups in the state, which every node has.
- **Cost.** The receipt of a pending post does not show its rows, so the SDK takes it for the use of a lookalike only on the word of an own node or a quorum.
  A firm with 512 stored groups waits for the index instead of using the window.
- **Open.** If both are in one block, or the proposer is faulty, both pay. Execution must give each row a key in the window, which needs a new protocol.
  A proposer that kept two uncommitted batches apart was considered and not built: voters count the deferred batch as omitted, so a firm could get honest
  proposers demoted with such pairs, and a faulty proposer would still include both.
  `TestPostedGroupAndTransferWithALookalikeThatAreAdmittedTogetherPayOnce` is expected to fail.
- **Test.** `TestPostedGroupAndTransferShareTheLookalikeRule`, `TestPostedGroupIsRefusedAfterATransferWithALookalike`, `TestTransferIsRefusedAfterAPostedGroupWithALookalike`.
