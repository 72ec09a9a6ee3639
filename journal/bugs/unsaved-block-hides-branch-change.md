# A branch change within 2 s erased the client's block of the first branch

- **Found by** a model tester of the client fixes, by reading. Reproduced with real nodes behind one proxy.
- **Symptom.** A client verified a block, then one five heights above it on another branch, and closed. Only the second was saved, and the next run reported no fork.
- **Cause.** A saved block was deleted only after a comparison, but an unsaved one was replaced by any higher block.
- **Fix.** A save also writes the first block since the last save and each node's highest, at most 4 in all, unless the next height has replaced them. Each is compared like the previous file.
- **Rejected.** Saving every block: a feed that catches up would write a file and request a commit for each block.
- **Cost.** A short run can leave up to 3 more files, whose commits the next run requests concurrently. A block below the highest verified one is still not saved.
- **Tests.** `TestBranchChangeBeforeASaveKeepsTheUnsavedBlock`, `TestOneSaveOnOneBranchLeavesOneBlockFile`.
