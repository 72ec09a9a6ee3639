# A pruned node overlooked a peer that was stalled on another branch

- **Found by** a model tester's reading, and shown by a simulated cluster.
- **Symptom.** A peer's tip was on another branch, at a height that the node had pruned. The node raised no alarm.
- **Cause.** It compared a lower tip only with its log.
- **Fix.** It also looks in its tree of block hashes, which pruning keeps. The search then compares the cutoffs and the archived commit.
- **Test.** `TestPeerOnAnotherBranchBelowThePrunedHeightRaisesTheAlarm`. A node that commits [needed a further fix](settling-node-ignores-stalled-branch.md).
