# An archiver with a backlog archived no new snapshot

- **Found by** a model tester, as a lead; then reproduced in a test.
- **Symptom.** While segments kept becoming due, the archive got no snapshot, so a restore would replay more heights.
- **Cause.** The snapshot was archived once before the loop over the segments, which a backlog keeps from ending.
- **Fix.** It is a step of that loop.
- **Cost.** One listing of the local snapshots for each segment.
- **Limit.** The scrub, and the retry of a step that has failed, still wait for the end of the backlog.
- **Test.** `TestArchiverWithABacklogArchivesANewSnapshot`.
