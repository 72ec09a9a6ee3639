# A full disk was never pruned after a power loss had taken the tree of block hashes

- **Found by** a model tester of the operator's tools, on real processes. No release has this.
- **Symptom.** A young replaced disk filled during an outage of the archive, and lost power. The node then restarted every 3 s, and pruned nothing.
- **Cause.** Pruning [waits for the tree](power-loss-ties-payments-to-archive.md), which only a running node extends.
- **Fix.** On a full disk it does not wait, as for a failed index. The node fetches the hashes once it runs.
- **Cost.** If every node does this at once, payments wait until one has read the hashes from its archive.
- **With a gap in the log,** the node still pruned nothing: it waited for the tree, to compare the archived segments of the gap. That was found by reading, and a test showed it. On a full disk it now skips those segments
  by their outlines, which gives up no local copy, and compares them once it runs. It does not record their contexts as its own until then.
- **Still open** is `full-disk-with-unarchived-gap-needs-space`. Segments are archived and pruned in order, and a node that only prunes has no peers, so a gap that the archive lacks too blocks the heights above it.
  Running the syncer meanwhile was rejected, because its blocks would use up the reserve. Archiving out of order needs another manifest.
- **Test.** `TestFullDiskIsPrunedWithoutTheTreeOfBlockHashes`, `TestFullDiskIsPrunedAcrossAGapWithoutTheTreeOfBlockHashes`, and the expected failure `TestFullDiskIsPrunedAlthoughTheArchiveEndsInAGapOfTheLog`.
