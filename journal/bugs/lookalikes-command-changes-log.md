# `founding lookalikes` changed the log of the predecessor's node

- **Found by** a model tester of the attestations.
- **Symptom.** A log segment differed after each run, although it may be the last copy of an old chain.
- **Cause.** The command opened the store as a node does, with the writes of recovery and closing.
- **Fix.** It opens it through `vfs.ReadOnlyOS`, which takes the lock and discards writes.
- **The same mistake** was in `founding export`, for `--home` and `--other-branch`; a model reviewer found it by reading. `openStoppedNode` now has no writable mode.
  The other commands that open a store, `archive restore` and `recreate-signer-record`, write to it by design.
- **Tests.** `TestSuccessorOnReferenceFilesOfVersion1PaysNoLookalike`, `TestExportChangesTheLogOfNeitherBranch`.
