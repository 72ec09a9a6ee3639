# A validator with a full disk could not prune

**Found by** a model tester of storage.

**Symptom.** It failed every 2 s and deleted nothing, although nearly all of its log was archived and the alert advised pruning.

**Cause.** The archiver ran only in a running node, which halted at its first write. Pruning itself writes before it deletes.

**Fix.** A node with an archive keeps `data/disk-reserve`: 64 MiB, or 1/32 of a small disk. After a full disk has stopped it, it releases that and opens its data without peers, only to archive and prune. It takes the reserve again, and starts once eight times as much is free or nothing is left to prune. On a disk of 16 MiB it then became ready.

**Not taken.** Releasing the reserve to a normal start: catch-up would fill it before the first segment is verified. A command for a stopped node would need an operator after each long outage of the archive.

**Cost.** The reserve. It needs `fallocate`, and a disk that was full before this release has none. Each retry of a node that prunes opens the state twice. A segment that is archived in that mode gets no missing confirm certificate from peers.

**Test.** `TestValidatorWithAFullDiskPrunesBeforeItStartsAgain`.
