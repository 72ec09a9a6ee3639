# A posted group and a transfer with lookalike references both paid

- **Found by** a model tester of the ledger.
- **Symptom.** `INV-8` as a transfer and `inv-8` as a posted group paid the same accounts and amount, in either order.
- **Cause.** A post was compared only as an action. Its rows are in no reference window, and enter the index only when the group ends.
- **Fix.** The SDK and the entry node ask about each row of a post. The index has the rows from the post on. Lookups and admission also compare transfers with the groups in the state, which every node has.
- **Cost.** The receipt of a pending post does not show its rows, so the SDK takes it for the use of a lookalike only on the word of an own node or a quorum.
  A firm with 512 stored groups waits for the index instead of using the window.
- **Protocol 3.** That left both paying in one block, or past a faulty proposer. Now an accepted post adds a window key for each row, and a post with a duplicate row is a duplicate.
  A failed post adds none, as in the index. The limit of 64 lookalikes counts spellings, so a post counts once. The checks above stay for protocol 2.
  A proposer that kept two uncommitted batches apart was not built: voters count the deferred batch as omitted, and a faulty proposer would still include both.
- **The upgrade.** Window entries of protocol 2 lack the new keys, and are hashes, so no node can add them. A batch that was checked below the last such height is therefore invalid
  in protocol 3, and the window extends no index over those heights. Leaving that to entry nodes, as at the last upgrade, would have left a faulty proposer one window in which to pay twice.
  The cost is that batches in flight at the stop expire. The SDK signs them again once an own node or a quorum says so; that of 0.3.0 waits for a window. Drafts need new signatures.
  Groups that are pending at the stop [need a further check](old-group-lookalike-pays-twice.md).
- **Test.** `TestPostedGroupAndTransferShareTheLookalikeRule`, `TestPostedGroupIsRefusedAfterATransferWithALookalike`, `TestTransferIsRefusedAfterAPostedGroupWithALookalike`.
  For protocol 3: `TestPostedGroupAndTransferWithALookalikeThatAreAdmittedTogetherPayOnce`, `TestExecutionFindsExactlyTheDuplicatesOfTheReferenceRule`,
  `TestBatchThatWasCheckedBeforeAUseOfProtocol2IsInvalidInProtocol3`, `TestBatchThatAnUpgradeExpiresIsSignedAgainWithinItsWindow`.
