# A start with another chain's genesis deleted the snapshots

- **Found by** a model tester of the operator's tools.
- **Symptom.** A pruned follower that was given the successor's genesis deleted both snapshots and its index, and ran on the old chain's log.
- **Cause.** The start removed a snapshot after any error. The only check of the genesis was the execution of block 1, which a pruned node lacks.
- **Fix.** If a snapshot names another chain and its commit certificate does not verify under the genesis, the start fails before it changes anything.
  With a valid certificate, the snapshot is damaged.
- **Cost.** None.
- **Rejected.** A file with the chain id: existing directories lack it, and their first start could record the wrong one.
- **Test.** `TestFailedStartKeepsIntactSnapshots`.
