# One valid batch stopped commits for many seconds

- **Found by** a model tester of the [proposer's lookalike check](lagging-node-admits-lookalike-of-paid-group.md), on real processes. That fix caused it.
- **Symptom.** After 60 posted groups with equal accounts and amounts, a batch of 4,096 such transfers stopped commits for 14 s. A payment file with those terms did not settle.
- **Cause.** `PostedRows.FindRow` folded both references for every posted row with the same terms, and `CheckBatch` called it under the state's read lock.
- **Fix.** The rows are keyed by terms and by both folded forms, so a query folds once.
- **Cost.** A map for each distinct terms of a firm's posted rows, rebuilt when its groups change.
- **Test.** `TestCostOfFindRowDoesNotGrowWithThePostedRows`; `TestFindRowReturnsTheFirstDuplicate` compares it with the scan.
