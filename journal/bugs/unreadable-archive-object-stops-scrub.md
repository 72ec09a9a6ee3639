# An unreadable archive object was never repaired, and stopped the scrub

**Found by** a model tester of the archive's repair, on real processes.

**Symptom.** Reads of one pruned segment gave `EIO`. It was not repaired, nor was a flipped bit in the segment below it, and `zuvaro status` exited with 0.
The same error in the next segment to prune stopped pruning, and in the last segment, the manifest or a genesis object it stopped all archiving.

**Cause.** Every read error was taken for an outage of the archive, and the scrub retried the same segment for ever.

**Fix.** An object is unreadable if two reads of it fail, each followed by a successful read of the manifest (for the manifest, of the genesis). It is then
repaired like a damaged one: atomically, and from authenticated heights or an accounts file with the genesis's hash. Without such a copy it stays as it is.
An unreadable snapshot is reported and stays listed. The scrub passes over any failure of one segment, and has its own retry delay.

**Not chosen.** Taking every `EIO` for damage: a failed mount gives it too, and other storage has other errors.

**Cost.** A transient fault that fits the rule costs a download and counts as damage. A confirm certificate that only an unreadable frame had is replaced
by the proof through the next height. An unreadable snapshot is reported in each pass, and is not written again.

**Tests.** `TestUnreadableObjectIsReplacedAndStopsNeitherArchivingNorPruning`, `TestUnreadableSegmentIsKeptUntilPeersSupplyItAndStopsNoScrub`,
`TestReadErrorStartsTheRepairOfASegment`, `TestUnreadableSnapshotStaysListedAndStopsNoScrub`, `TestUnreadableAccountsObjectIsNotReplacedByADamagedFile`,
`TestReadErrorsOfTheWholeArchiveAreNoDamage`.
