# A pruned node could not start a new archive

**Found by** a model tester of the storage tools.

**Symptom.** After the documented steps the node failed for ever with "height 1 is not in the store", pruned nothing more, and reported no missing
height.

**Cause.** The archiver read only the log, and pruned heights never counted as missing.

**Fix.** The archiver fetches such heights from peers. Pruned heights above the manifest's last one count as missing for `/readyz` and `zuvaro
status`, as do all of them if the location is empty or not configured.

**Cost.** They arrive one at a time, at the rate of backfill, and nothing is pruned meanwhile.

**Tests.** `TestNewArchiveOfAPrunedNodeIsFilledFromPeers`, `TestBlockIsFetchedWithoutBeingStored`.
