# A new or wiped pruning node stores the whole history first

The former known issue `new-archive-delays-pruning`. One fix was built and then undone; [firm-archive.md](../firm-archive.md#what-a-wiped-node-checks) has the one that stayed.

- **Found by** a model, from reading; reproduced on real processes.
- **Symptom.** A log that had taken up to 4 MB took 31 MB after a wipe.
- **Cause.** Backfill runs downwards, and archiving and pruning upwards from height 1.
- **Test.** `TestNewHeightsArePrunedBeforeANewArchiveHasCaughtUp`.

## The undone attempt: direct archiving

Commit `dfd103e` has it, and `3df71e1` removed it with its tests.

- **Design.** Backfill skipped the segments that the node would prune at once. The archiver fetched them from peers, and checked them against the tree of block hashes.
  It asked up to 8 times for a missing confirm certificate.
- **Gain.** The log took 5 MB with the old archive, and 16 MB with a new one and a kill on the way (one run each, with 20 ms blocks). The archive still grew upwards,
  so the heights that committed meanwhile stayed in the log until it reached them. Backfilled heights shared log files with new ones, so the log could also reach twice the retention once.
- **Cost.** With a new archive the node was ready after 182 s, restart included, instead of 133 s.
- **How it failed.** It [stopped backfill during an archive outage](archive-outage-stops-backfill.md). In one recorded run of a model tester, two wiped nodes
  also left committed cases out of `ListEvidence` with a `missing_height_count` of 0, in 23 of 337 checks. The suspected cause is that directly archived heights never reached the
  evidence log; that was not confirmed. A wrong answer is worse than the disk space.
