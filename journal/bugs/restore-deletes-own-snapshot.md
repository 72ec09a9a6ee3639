# `archive restore` deleted the snapshot that it had written

- **Found by** a model tester of the operator's tools, on real processes.
- **Symptom.** A pruned node had two truncated snapshots above the archive's newest. The restore reported success, and without peers the node stayed at height 0.
- **Cause.** After saving a snapshot, the store kept the two highest files, valid or not.
- **Fix.** The store never removes the snapshot that it has just written. The next start removes the damaged ones, and uses that one.
- **Cost.** One more snapshot on disk until the next is saved.
- **Test.** `TestRestoredSnapshotOutlastsAHigherDamagedOne`.
