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
archive had. An honest chain that stopped at that height leaves the same bytes, so only a height or a time from outside the archive tells the two apart.

| Default for `archive verify`, judged by reasoning | Result |
|---|---|
| A signed end marker or counter in the archive | The older copy has a valid one too |
| A maximum age | It calls a backup and the archive of a stopped chain invalid, and passes a more recent rollback |
| Ask the nodes | The command must work offline and after every node is lost. An honest archive also lags behind them |
| Remember the height of an earlier run | It is `--to-height` with a stored value. A first run, as at a restore on a new machine, has none |

**Tests.** `TestFailedReadOfAPrunedHeightIsReportedAndRepairedFromPeers`, `TestScrubRepairsObjectsThatNobodyReads`,
`TestSegmentThatNoPeerHasDelaysNeitherOtherRepairsNorArchiving`, `TestUnmountedArchiveIsLostButNotRepaired`.
