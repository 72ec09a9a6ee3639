# A forged snapshot put a syncing node into an endless loop

- **Found by** a model tester of consensus.
- **Symptom.** A peer offered a snapshot with two million equal window keys. One thread spun for good, and SIGTERM did not stop the node.
- **Cause.** The window's hash table was built before the content was compared with the certified context, and equal keys fill one segment.
- **Fix.** `RestoreState` builds the table after the comparison. State sync, the archive and local snapshots all use it. No cost.
- **Test.** `TestSnapshotWithEqualWindowKeysIsRefusedBeforeTheyAreIndexed`, which does not end without the fix.
