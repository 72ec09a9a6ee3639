# Replacing the binary stopped nodes that ran above an old stop

**Found by** a model tester of upgrades, from reading [the fix for state sync](state-sync-skips-upgrade-stop.md); then reproduced on real processes.

**Symptom.** Four nodes of 0.3.0 ran above a passed stop without its name in `completed_upgrades`. With the new binary the chain stayed at its height.

**Cause.** That fix made every state above an undeclared stop a stopped one. 0.3.0 needed the name only at the stop's own height.

**Fix.** State sync writes `data/SKIPPED_STOP` before it installs a snapshot above an undeclared stop. A node that starts above a stop without that file
has run there already, so it goes on and logs a warning. A validator without a signer record has not, and still stops.

**Second fix.** With that rule, a follower, or a validator that kept its signer record, passed a stop that `archive restore` took it above. Now only a
record whose position is above the stop shows that the node has run there; followers store a position too. Otherwise the start writes `SKIPPED_STOP`, before it
advances the record. A marker that the restore writes was not chosen: it would miss a restore by an earlier release.

**Third fix.** A model tester of the upgrade showed that the second one halted a follower of 0.3.0, which keeps no current position. The record now decides only for
a member of the current set, and the restore writes the marker after all.

**Fourth fix.** A follower that an earlier release restored still passed the stop. Every release creates `data/evidence/` at its start, and no restore does,
so a follower without that directory now stops.

**Fifth fix.** After such a restore into a used data directory, the follower still passed the stop, as real processes of 0.3.0 showed. The guess that its log is that of a follower
that has run there was wrong. A node syncs each commit before it appends the next, a restore syncs once a segment, and each record has the size that was synced before it.
A follower now stops if its last commit follows an unsynced one, or has no block, as after state sync.

**Cost.** A restored node needs the names in `completed_upgrades`. So does a follower that has lost `data/evidence/`, or that restarts between a state sync and its next commit.

**Open.** If that restore synced just before its last height, the follower passes the stop, as it did with that release. That takes `segment_heights = 1`, or a restore of one height.
The restore then writes and syncs the same records as catch-up, so a rule that stops it also halts followers that have run there, as the second fix did.

**Tests.** `TestFollowerAboveAStopNeedsNoRecordToRestart`, `TestValidatorsThatHaveRunAboveAStopRestartWithoutItsUpgradeName`, `TestStopThatStateSyncHasSkippedOutlastsARestart`, `TestRestoreFromAnArchiveDoesNotPassAStop`,
`TestFollowerThatAnEarlierReleaseRestoredIntoANewDirectoryDoesNotPassAStop`, `TestFollowerThatAnEarlierReleaseRestoredDoesNotPassAStop`.
`TestFollowerThatAnEarlierReleaseRestoredHeightByHeightDoesNotPassAStop` is expected to fail.

**The open part ended** with [the upgrade to protocol 4](../protocol-4-switch.md#what-a-check-beforehand-made-possible), which also replaced some of these tests.
