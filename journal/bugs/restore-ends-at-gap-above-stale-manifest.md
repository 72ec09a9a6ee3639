# With a stale manifest, `archive restore` ended silently at a gap

- **Found by** a model's reading of [the fix for stale manifests](restore-omits-unlisted-segments.md); then reproduced on real processes.
- **Symptom.** With two segments missing above an older `archive.json`, it restored 30 of 160 heights and exited with 0.
  If the manifest's own last segment was damaged, it failed, even if `retain_heights` did not need that segment.
- **Cause.** It took the first bad segment for the end of the archive, and blamed a segment for the damage of the one before it.
- **Fix.** It lists the segments and continues to the last valid one. Damage below that has the same effect as with a current manifest.
  It leaves out at most the very last segment, which a node may not have read back; otherwise it fails and names the first bad one.
- **Second cause,** found while fixing. If the segment of the log's last height was lost, nothing compared the branches, and the restore appended
  the blocks of another branch. It now also compares the context of the next height.
- **Cost.** One listing. If that fails, the restore warns and ends at the first bad segment.
- **Tests.** `TestDamageBelowTheLastSegmentHasTheSameEffectWithAStaleManifest`, `TestRestoreFailsIfTheSegmentsAboveAGapCannotBeVerified`,
  `TestRestoreRefusesAnotherBranchAboveALostSegment`.
