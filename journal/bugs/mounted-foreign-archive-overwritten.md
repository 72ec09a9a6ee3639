# A running node overwrote objects of another chain's archive

- **Found by** a model tester of the archive fixes, on real processes.
- **Symptom.** Another chain's archive appeared at the location of a running node, as after a mount. The node replaced a segment, and `archive verify` of that archive failed.
- **Cause.** A foreign segment, snapshot or epoch proof looks invalid. The node replaced it before it read the manifest again.
- **Fix.** The manifest is compared immediately before each write of an object, and before the check of a segment that is about to be pruned.
- **Cost.** One more read of the manifest for each written object and each pruned segment.
- **Limit.** The comparison and the write are separate requests, so a mount between them is not detected.
- **Second cause,** found by a model reviewer from reading. A node took a location without a manifest and a genesis for empty, and replaced the other chain's objects there.
  It now probes the segments first, and refuses unless one verifies. Segments that are all unreadable have to be repaired or moved.
- **Tests.** `TestRunningNodeWritesNoObjectToTheArchiveOfAnotherChain`, `TestSegmentsWithoutManifestAndGenesisAreAdoptedOnlyByANodeOfTheirChain`.
