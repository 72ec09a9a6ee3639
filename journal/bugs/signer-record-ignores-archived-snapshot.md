# `recreate-signer-record` ignored an archived snapshot above the last segment

- **Found by** a model tester of the runbooks, on real processes. No release reads the archive there.
- **Symptom.** All machines were lost. The archive's segments ended at height 50, and it listed a snapshot of height 60. The command accepted `--agreed-height 50`, and a payment of height 55 was discarded.
- **Cause.** The command, and a node's answer to it, took only the manifest's `last_height`.
- **Fix.** Both take the last snapshot too. The command also looks for a segment that is written and not yet listed.
- **Test.** `TestCommittedHeightIncludesALaterSnapshotAndAnUnlistedSegment`.
