# `archive repair` of a directory failed while the writer ran

**Found by** a model tester of storage.

**Symptom.** It exited with "locked by another process" exactly when the writer was fetching the lost segments from peers.

**Cause.** A write held the directory's one lock while it produced the content, and nobody waited for that lock.

**Fix.** The content goes to a temporary file without the lock. The lock covers the check for an existing object and the rename, and a write waits up to a minute for it. The temporary file has the lowest number that no other write has locked.

**Not taken.** A random temporary name would leave one file, of up to a whole segment, after each crash. Locking the temporary file itself races with its rename.

**Cost.** One more lock file for each concurrent write.

**Test.** `TestRebuildWritesWhileTheWriterFetchesTheSameSegment`.
