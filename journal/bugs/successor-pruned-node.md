# A pruned node could not export a successor

- **Found by** a model tester of the runbooks.
- **Symptom.** The export failed at height 1. After the runbook's `archive restore` it ended at the archive's last height, 53 blocks early.
- **Cause.** The export read only the local log.
- **Fix.** It reads pruned heights and old snapshots from the configured archive, as the node does.
- **Cost.** None.
- **Test.** `TestExportOfAPrunedNodeReadsItsArchive`.
