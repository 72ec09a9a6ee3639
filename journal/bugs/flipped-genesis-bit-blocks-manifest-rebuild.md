# A damaged genesis that still decoded stopped the rebuild of a manifest

**Found by** a model tester of the storage fixes, on real processes.

**Symptom.** After one flipped bit in each of `archive.json` and `genesis.json`, the node called its archive another chain's, and served no pruned height.

**Cause.** [The first fix](manifest-and-genesis-never-repaired.md) believed a genesis that decodes, although it has no checksum.

**Fix.** Without the node's own genesis, certificates decide: one of the first three intact segments must verify. Only an archive without an intact segment is identified by its recorded location.

**Tests.** `TestRepairDependsOnNoSingleObject`, `TestDamagedArchiveOfAnotherChainIsNotAdoptedAtTheRecordedLocation`.
