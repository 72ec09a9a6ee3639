# A wiped node stored history that it could have skipped

- **Found by** a model tester of storage, by reading.
- **Symptom.** Backfill fetched every prunable height if one segment took over 20 s to verify, as a full one of release 0.4.0 probably does. A wiped writer whose archive ended below the retention first stored its whole backlog.
- **Cause.** Only a pruned height counted as progress. And the writer compared the archive's last height only with its log, from which backfill leaves that height out.
- **Fix.** Each prunable height that is verified or written counts as progress. For a height that backfill leaves out, the comparison uses the tree of block hashes.
- **Test.** `TestBackfillSkipsPrunableHeightsDuringTheCheckOfALargeSegment`, `TestWipedWriterResumesAnArchiveThatEndsBelowTheRetention`. Neither case was run at full size.
