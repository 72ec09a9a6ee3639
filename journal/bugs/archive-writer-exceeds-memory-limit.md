# The archive's writer loaded a second state, and crashed under a memory limit

**Found by** a model tester of the operator's tools.

**Symptom.** With 4 million accounts and a limit of 125% of its usual size, the writer ran out of memory at every start.

**Cause.** It checked each uploaded snapshot by loading it. So did the scrub of the archive after a restart, and that of every node during a long stall.

**Fix.** The store appends a digest of the context and the bytes of each snapshot that it saves to `data/snapshot-digests`. A check hashes the bytes as a stream, and looks for that digest. It loads the state only if there is none, and then adds it. None of three starts under the limit failed.

**Not taken.** Trusting the manifest's hash: the storage is not trusted. Computing the state's roots as a stream would be a second implementation of them.

**Cost.** A SHA-256 and 32 bytes for each snapshot; the time was not measured. A snapshot of an earlier release, of another writer or from before a replaced disk is still loaded once. The writer no longer notices a snapshot that was wrong when it was saved; `archive verify` does.

**Test.** `TestWriterLoadsNoStateToCheckASnapshotThatItHasSaved`.
