# The scrub never read the accounts file and the genesis of an archive

**Found by** a model tester of storage.

**Symptom.** Their damage raised no alarm until `archive restore` or `archive verify` failed.

**Cause.** Only a start of the writer checked them. The scrub also skipped the snapshots above the last segment, and the shards of firms that the present writer does not index.

**Fix.** Each pass starts by walking [one list of objects](../archive-object-list.md). It replaces both objects and raises the alarm. A shard of a firm that the writer does not index is checked against its own hashes, and reported for `archive repair`.

**Cost.** Each pass reads the accounts file and lists `references/`.

**Test.** `TestScrubVerifyAndRebuildCoverEveryObject` and `TestScrubReportsAShardOfAFirmThatTheWriterDoesNotIndex`.
