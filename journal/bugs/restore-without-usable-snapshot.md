# `archive restore` reported success for a node that could not start

**Found by** a model tester of the storage tools, by reading, and seen by one of the operator's tools.

**Symptom.** On a pruned directory without snapshots, the command exited with 0 and the node stayed at height 0.

**Cause.** The newest archived snapshot was below the pruned height, and a node does not replay from its archive.

**Fix.** The command replays the archive to a height of the log and saves that state. It fails if it cannot.

**Cost.** A replay of up to `archive.snapshot_interval_heights` blocks.

**Tests.** `TestRestoreRebuildsTheSnapshotOfAPrunedStore`.
