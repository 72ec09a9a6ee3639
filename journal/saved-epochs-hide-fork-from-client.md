# A client with saved epoch proofs of another branch reported a stall, and no fork

- **Found by** a model tester of the storage fixes, on real processes.
- **Symptom.** A client paid on a branch that had rotated a key. Its next run reached only the other branch, timed out with "invalid proof", and saved no evidence.
- **Cause.** A block that failed verification counted as its node's fault. Only a cross-check followed a node's own epoch proofs, and it needs a cached block, which a new process lacks.
- **Fix.** After such a failure, the client asks that node for the height of its own last epoch proof up to the block. If the header differs and verifies along the node's epoch proofs, the client stops with a `ForkError`.
- **Cost.** An invalid block costs one more request to its node, and at most 5 s.
- **Limit.** Epoch proofs are sparse, so the other branch must have reached one that is above the fork. Branches with equal validator sets fail no verification, and are not compared across runs.
- **Test.** `TestSavedEpochProofsOfAnotherBranchShowAFork`.
