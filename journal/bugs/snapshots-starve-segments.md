# Slow snapshots starved the archiver's segments

- **Found by** a model tester of [the fix for a backlog](backlog-delays-archived-snapshots.md), on real processes. It was a regression of that fix.
- **Symptom.** With a short snapshot interval and a slow archive, 240 of 1,487 heights were archived, and nothing failed.
- **Cause.** The next snapshot was due when one ended, so each was followed by one segment only.
- **Fix.** Within one pass, a further snapshot waits until the segments have reached the last.
- **Test.** `TestSnapshotsDoNotStarveSegments`.
