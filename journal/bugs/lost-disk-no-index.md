# A validator that had lost its disk indexed no firm

- **Found by** a model tester of the runbooks.
- **Symptom.** After "Lose a disk" with a node key that is not in the genesis, the node voted, indexed 0 of 4 firms, and its firm could not pay through it.
- **Cause.** The scope of the index and the validator's name were computed once, from the state at the start, which was the genesis. A later firm in `index.firms` stopped the start for the same reason.
- **Fix.** The node compares the scope with the state every 250 ms, and the index changes it while running. The predecessor's reference files follow.
  Coverage is kept for each group of firms, so no change discards a height, also with statements; see [the assignment](../index-assignment.md).
- **Cost.** An unknown name in `index.firms` is now a warning instead of an error.
- **Test.** `TestIndexFollowsTheValidatorSetWithoutARestart`, `TestRunningIndexFollowsItsScopeAndLosesNoCoverage`.
