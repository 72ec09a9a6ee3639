# After a restore from a new location, a node archived under its empty mount point

- **Found by** a model tester of [the previous fix](moved-old-home-starts-new-archive.md), on real processes.
- **Symptom.** A used data directory was restored from a new `archive.location`. With that unmounted, the node started a new archive there, and pruned.
- **Cause.** The restore recorded its location only if none was recorded, and only at its end.
- **Fix.** Before it imports anything, it adds its location to `archive-location`, if that location has a manifest or a segment. Once the node has found its archive, it keeps only that entry.
- **Rejected.** Replacing the entry: after a restore from a copy, the node would no longer wait for its own archive.
- **Cost.** One more read of the manifest.
- **Tests.** `TestNodeWaitsForTheNewLocationOfARestoreThatFailed`, `TestRestoreAddsOnlyALocationWithAnArchiveToTheRecordedOnes`.
