# The only receipt of an expired group said `pending`

- **Found by** a model tester of the clients, on real processes.
- **Symptom.** After the deadline, nothing proved the expiry to an outsider.
- **Cause.** Expiry was computed on read, and every outcome belonged to a batch.
- **Fix.** In protocol 3, a block's results start with the rows of the groups that have expired by its parent's time. They have the form of a withdrawal's rows and a status that 0.3.0 knows,
  so the index, the export, the SDK and both verifiers needed no new rule. A lookup between the two blocks waits for the second.
  `ListGroups` names the first row in a new field, because readers add 1 to `end_position`. A counterparty may now read such rows, and those of a withdrawal, which it was denied.
- **Rejected.** Rows at the end of the block: a post of that block could evict the group first. No limit: 40 firms could make one block add 327,680 outcomes.
- **Cost.** The receipt comes one block after the first that reaches the deadline, and one more for each 512 groups ahead of it. A group that was evicted before the upgrade keeps its `pending` receipt.
- **Test.** `TestRowsOfAnExpiredGroupGetOutcomesOnce`, `TestExpiriesBeyondTheLimitOfABlockWaitAndAreNotEvicted`, `TestReferenceOfAnExpiredGroupLeadsToItsRows`,
  `TestEveryPartyAndEveryRerunFindsThatAGroupHasExpired`.
