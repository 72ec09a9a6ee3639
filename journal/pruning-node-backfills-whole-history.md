# A new or wiped pruning node stored the whole history first (open)

- **Found by** a model, from reading; reproduced on real processes.
- **Symptom.** A log that had taken up to 4 MB took 31 MB after a wipe.
- **Cause.** Backfill runs downwards, and archiving and pruning upwards from height 1.
- **Fix.** Backfill skips the segments that the node would prune at once. The archiver fetches them from peers, and checks them against the tree of block hashes.
  It asks up to 8 times for a missing confirm certificate.
- **Result.** The log took 5 MB with the old archive, and 16 MB with a new one and a kill on the way (one run each, with 20 ms blocks).
- **What remains.** The archive still grows upwards, so the heights that commit meanwhile stay in the log until it reaches them. Backfilled heights share
  log files with new ones, so the log can also reach twice the retention once.
- **Cost.** With a new archive the node was ready after 182 s, restart included, instead of 133 s.
- **Tests.** `TestPruningNodeArchivesOldHeightsOfItsBranchWithoutStoringThem`, `TestWipedNodeContinuesItsArchiveWithoutStoringOldHeights`,
  `TestPeerThatWithholdsConfirmCertificatesRemovesNoneFromTheArchive`, `TestBackfillKeepsShortGapsAndAllGapsWithoutPruning`.
- **Expected failure.** `TestNewHeightsArePrunedBeforeANewArchiveHasCaughtUp` shows that new heights stay in the log.

**That fix and its tests were undone.** It [stopped backfill during an archive outage](archive-outage-stops-backfill.md). In one recorded run of a model tester, two wiped nodes
also left committed cases out of `ListEvidence` with a `missing_height_count` of 0, in 23 of 337 checks. The suspected cause is that directly archived heights never reach the
evidence log; that was not confirmed. A wrong answer is worse than the disk space, so the bug is open as `new-archive-delays-pruning`, with
`TestNewHeightsArePrunedBeforeANewArchiveHasCaughtUp`.
