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
- **Open.** Snapshots lack the extended spellings, so a proposer misses those before its start. `TestProposerThatStartsFromASnapshotOmitsALookalikeOfAStroke` is expected to fail.
  So is `TestProposerOmitsALookalikeOfAnEvictedGroup`: the state keeps only 512 groups of a firm.
  That, two rows in one block, evicted groups and a faulty proposer need keys in the reference window, which is a new protocol.
- **Test.** `TestAdmittedBatchIsRefusedOnceTheNodeCommitsItsLookalike`, `TestProposerIncludesRowsThatAreNewOrThatExecutionDetects`, `TestWindowThatExtendsTheIndexHasExtendedSpellings`.
