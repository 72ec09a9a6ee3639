# An index directory that was removed under a running node was never rebuilt

**Found by** a model tester of storage.

**Symptom.** The node downloaded the same shard for ever, and reruns through it were `unknown` until a restart.

**Cause.** The directory was created once, at the start. So were `snapshots/`, without which the node stops pruning, and `epochs/`.

**Fix.** Those files go through `vfs.RecreatingFS`, which treats a missing directory as an empty one. The log does not, so its loss still stops the node. The index's own lock file is not taken again; that of the data directory covers it.

**Cost.** None.

**Test.** `TestDirectoryThatIsRemovedWhileItIsOpenIsRebuilt` and `TestSnapshotIsSavedAfterTheRemovalOfItsDirectory`.
