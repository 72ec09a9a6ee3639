# Catch-up refills a pruned disk before a snapshot is saved

- **Found by** a model tester of the last fixes for full disks. It is open.
- **Symptom.** A node with room for three log files filled its disk in an outage of the archive. It then pruned, caught up 39 heights, was full again, and pruned nothing more; 5 of 5 runs. With five files it resumed, but not reliably. With added space it advanced again, and was not ready within 30 s on two busy cores.
- **Cause.** Pruning stops at the oldest local snapshot. The fetched blocks took the freed space first, so every snapshot failed, and the pruning run saves none.
- **Not tried.** Saving a snapshot in the pruning run, or before the catch-up. The find came an hour before the release, and testers had found two faults in the latest changes to that run.
- **Test.** `TestFullDiskIsPrunedAlthoughItsLastSnapshotWasNotSaved` is expected to fail. It covers only the pruning run, so a fix that saves the snapshot elsewhere needs another.
