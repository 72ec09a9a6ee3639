# `archive restore` omitted the segments above a stale manifest

- **Found by** a model tester of the operator's tools, by reading; then reproduced on real processes.
- **Symptom.** With an older `archive.json`, it restored 10 of 100 archived heights and exited with 0. Without any manifest it restores all.
- **Cause.** It looked for other objects only if the manifest was lost. A crash between the two writes, or a copy of a growing archive, leaves an older one.
- **Fix.** It goes on while the next segment is authentic and follows the previous block, and then also considers unlisted snapshots.
- **Rejected.** Taking every listed name: the node has not yet read such a segment back, so a damaged one would fail a restore that used to succeed.
- **Cost.** One more request, and each unlisted segment is verified twice. `archive verify` still ends at the manifest's height, which it prints.
- **Tests.** `TestRestoreIncludesTheSegmentsAboveAStaleManifest`, `TestRestoreEndsBeforeAnUnlistedSegmentThatDoesNotContinueTheArchive`.
