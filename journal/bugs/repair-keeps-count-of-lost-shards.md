# Without a writer, `archive repair` could not finish after the last shards were lost

- **Found by** a model tester of the storage fixes. No release has this.
- **Symptom.** The last reference shards of a firm are lost, and no source has them. `archive repair` and `archive verify` then failed until a writer ran, which a stopped chain no longer has.
- **Cause.** Only the writer lowered the manifest's `shard_counts`.
- **Fix.** The repair lowers the count to the shards that the archive or a source has intact, and warns. The blocks give the others again, and a writer that indexes the firm writes them.
- **The same function** lost snapshots from the manifest when it had to merge a second time with a running writer's: it took the height of the first merge for its own. That was found by reading.
- **A rebuilt manifest** had no counts, so a later loss of the last shards went unseen, as a model tester found by reading. The repair now records them.
- **Test.** `TestRebuiltManifestHasTheShardCounts`, `TestVerifyFindsThatTheLastShardsAreLost`, `TestRepeatedMergeOfTheManifestKeepsTheSnapshotsOfTheWriter`.
