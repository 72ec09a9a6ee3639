# A new manifest hid an intact archive

**Found by** a model tester that followed up a lead from reading.

**Symptom.** After the loss of `archive.json` and a change of `archive.segment_heights`, no pruned height was readable, and `archive verify` called
the archive empty.

**Cause.** The new manifest took `segment_heights` from the config, and listed no snapshot.

**Fix.** A manifest that is missing or damaged, or that ends below the pruned height, is rebuilt from a listing of the objects. `archive restore` does
the same in memory.

**Cost.** A rebuild reads every archived snapshot. The listed segments are verified later, by the scrub and before pruning.

**Tests.** `TestLostManifestIsRebuiltFromTheNamesOfTheObjects`, `TestManifestOfALaterVersionIsNotReplaced`, `TestRestoreNeedsNoManifest`.
