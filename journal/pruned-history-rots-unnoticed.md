# Damage to pruned history was neither reported nor repaired

**Found by** a model review of the documented limits, and shown by a model tester on real processes.

**Symptom.** One flipped bit in each of four archives, one after another, made an acknowledged transfer unreadable everywhere. No node raised an
alarm, even after reading the object.

**Cause.** The last check of an object was the one before pruning. A failed read told only its caller, and the scrub read only the log.

**Fix.** The archiver scrubs the archive, and checks the segment of each failed read. It counts the damage, reports the heights as missing, and writes
the segment again from the log, the object's intact frames and `Syncer.FetchBlock`.

**Not chosen.** Lowering the pruned height for backfill changes the log's format, and puts all later history on the disk again.

**Cost.** Each pass reads the whole archive at `storage.scrub_bytes_per_second`, which S3 bills. An object other than the manifest can now be
replaced. An older copy of a whole archive is still valid to `archive verify` without `--max-age` or `--to-height`: it has the bytes that a valid
archive had.

**Tests.** `TestFailedReadOfAPrunedHeightIsReportedAndRepairedFromPeers`, `TestScrubRepairsObjectsThatNobodyReads`,
`TestSegmentThatNoPeerHasDelaysNeitherOtherRepairsNorArchiving`, `TestUnmountedArchiveIsLostButNotRepaired`.
