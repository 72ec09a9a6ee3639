# A client with saved epoch proofs of another branch reported a stall, and no fork

- **Found by** a model tester of the storage fixes, on real processes.
- **Symptom.** A client paid on a branch that had rotated a key. Its next run reached only the other branch, timed out with "invalid proof", and saved no evidence.
- **Cause.** A block that failed verification counted as its node's fault. Only a cross-check followed a node's own epoch proofs, and it needs a cached block, which a new process lacks.
- **Fix.** After such a failure, the client asks that node for the height of its own last epoch proof up to the block. If the header differs and verifies along the node's epoch proofs, the client stops with a `ForkError`.
- **Cost.** An invalid block costs one more request to its node, and at most 5 s.
- **Limit.** Epoch proofs are sparse, so the other branch must have reached one that is above the fork.
- **Test.** `TestSavedEpochProofsOfAnotherBranchShowAFork`.

## Branches with equal validator sets

- **Found as** a documented limit of the fix above. A model reproduced it on real processes.
- **Symptom.** A client paid a row on one branch. Its next run reached the other branch, paid the row there, and reported no fork.
- **Cause.** Such a branch fails no verification, and a run kept no block.
- **Fix.** The client saves its highest verified block with the epoch proofs of its branch. Before a later run uses a block, a reference check or an unproven
  read of a node, it asks that node for the saved height, and for the next one if the block was confirmed. A certified conflict is a `ForkError`, as is
  a distant block whose time does not rise. Each block has its own file, which is deleted only when a higher block of a node that has it is saved.
  So neither a concurrent run nor a shorter branch overwrites it.
- **A failed first version** compared only before it accepted a block. In the first quarter of a reference window, the client signs without verifying any.
- **A run deleted its own earlier file** without that check, as a model tester of the client fixes noted, so a run that changed branch lost the first one.
  It now asks the new block's source for the earlier block, in the background: one or two requests every 2 s. At `Close`, or without an answer, the file stays for the next run.
  `TestRunThatChangesBranchKeepsItsEarlierBlockFile` shows it.
- **Cost.** Each run asks each node that it uses for up to three more commits, or two more for each further saved block. That delays the node's first answer by one or
  two round trips, and by at most 5 s for each. A running client writes one file every 2 s, of about the size of a binary receipt. After a fork, a client of the
  discarded branch fails until its `state_directory` is deleted. So does one that outlives a devnet which is created again from the same `--seed`: that is a second branch of one genesis.
- **Also.** A request in the background could write the epoch file after `Close`. That failed 10 of 100 runs of `TestUncertifiedConflictWithASavedBlockIsNoFork`, in the removal of its directory.
- **Still open** as `faulty-node-hides-branch-change`. A faulty node can serve the saved block and then another branch. [A proof of ancestry did not prevent the second payment](faulty-node-hides-branch-change.md).
  `TestNodeThatServesTheSavedBlockCannotHideAnotherBranch` is expected to fail.
- **Limits.** A node that does not serve the height is used, and compared
  again in the next run. A branch that stopped below the saved block and before its time looks like a lagging node. The files are not synced, and a killed client loses its last 2 s.
- **Tests.** `client/saved_blocks_test.go`, and `TestCommandReportsAForkAgainstTheBlockOfAnEarlierRun` on real processes. `TestRunbookRestartAfterAFork` now deletes
  the client's state between its two branches.
