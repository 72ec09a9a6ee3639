# A lookalike paid after the receipt of its first use

- **Found by** a model tester who checked a record of requests against the promises.
- **Symptom.** The transfer `INV-8`, sent to a node that was cut off, paid after the group `inv-8` had its receipt. Without a fault, `lø-1` sometimes paid after the receipt of `lo-1`.
- **Cause.** Execution compares neither the rows of posted groups nor extended spellings. Only the SDK and the entry node did, once, at whatever height they had.
  Also, the reference window extended a lagging index's answer, although it had no extended spellings.
- **Fix.** `State.CheckBatch` refuses such a batch. A proposer has every committed block, so it omits the batch; voters use the same check and do not count the omission;
  the entry node drops the batch and answers `REFERENCE_USED`. The state keeps the extended spellings of the window in memory, outside every root, and lookups use them too.
  A read barrier at admission was not built: it would delay every transfer, and would still need an index without lag.
- **Cost.** A scan of each reference in `CheckBatch` (`BenchmarkCheckBatch`) and at the commit, and memory for each extended spelling in the window.
  The SDK trusts no refusal before the batch has expired, so the batch's rows wait up to a reference window, or end as `unknown`.
- **Protocol 3.** Snapshots lack the extended spellings, and the state keeps only 512 groups of a firm, so a proposer still missed some uses. [Keys in the window](pending-group-lookalike-pays-twice.md)
  end that: `TestStateFromASnapshotDoesNotPayALookalikeOfAStroke`, `TestLookalikeOfAnEvictedGroupDoesNotPay`.
- **Test.** `TestAdmittedBatchIsRefusedOnceTheNodeCommitsItsLookalike`, `TestProposerIncludesRowsThatAreNewOrThatExecutionDetects`, `TestWindowThatExtendsTheIndexHasExtendedSpellings`.
