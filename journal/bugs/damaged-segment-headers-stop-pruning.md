# Damage to a segment's headers stopped a replaced node's pruning

**Found by** a model tester of storage.

**Symptom.** The node stored the whole history and pruned nothing: 3,683 KiB of log against about 350 on the writer.

**Cause.** The writer's read of the requested block never touches the frame of headers, so it succeeded and started no repair. The same held for epoch proofs, the manifest, shards and snapshots, and for a writer that is a follower.

**Fix.** The [damage report](../archive-object-list.md) covers each of them. The same run then had 265 KiB of log.

**Cost.** See that entry.

**Test.** `TestWriterThatKeepsItsLogRepairsWhatAReaderReports` and `TestReaderGetsAShardOrSnapshotRepaired`.
