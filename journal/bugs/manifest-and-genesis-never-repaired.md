# An archive whose manifest and genesis were both damaged was never repaired

**Found by** a model tester of the operator's tools, on real processes.

**Symptom.** A pruned node archived nothing and never became ready, although every segment was intact.

**Cause.** Without a manifest, only the genesis object identified the archive, and a damaged one counted as another chain's.

**Fix.** The archive is also the node's own if its first or last height verifies, or if it has no segment and its location is recorded. The valid genesis of another chain
still refuses. So does a recorded location that lacks both objects, because a segment may have been written under a mount point.

**Test.** `TestDamagedManifestAndGenesisAreRepairedOnlyByANodeOfTheirChain`.
