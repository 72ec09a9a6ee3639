# After a restore from the archive alone, `archive verify` failed for good

**Found by** a model tester of the operator's tools, on real processes.

**Symptom.** The manifest listed a snapshot above its last segment when every disk was lost. The restored chain decided those heights again, and
`archive verify` stopped at that snapshot. The scrub changed nothing.

**Cause.** A snapshot was compared with its commit only when it was written. The scrub checked its hash, and a rebuilt manifest listed any object that decompressed.

**Fix.** The archiver decodes each listed snapshot and compares it with the archived commit, when it archives that segment and in the scrub. One that differs
leaves the manifest and counts as damage. The object stays.

**Cost.** The first scrub pass after each start decodes every archived snapshot, one at a time. Later passes check the hashes.

**Tests.** `TestSnapshotOfAnotherStateLeavesTheManifestWhenItsSegmentIsArchived`, `TestScrubRemovesASnapshotOfAnotherStateFromTheManifest`.
