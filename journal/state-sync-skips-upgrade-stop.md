# A node without an upgrade passed the stop by state sync, and voted

**Found by** a model tester of upgrades, on real processes.

**Symptom.** A validator was down during an upgrade. It returned 250 heights later without the new release, installed a snapshot above the stop, and voted.

**Cause.** A state counted as stopped only at exactly the stop height.

**Fix.** Every state at or above the stop is stopped unless `completed_upgrades` lists the upgrade.

**Cost.** A new or wiped node needs the entry in `completed_upgrades`. One that [has run above the stop](update-stops-above-passed-stop.md) does not.

**Still open: `snapshot-hides-earlier-stop`.** The state holds only the last stop. A snapshot from after the vote for the next stop does not show the earlier one, so such a node runs
until that next stop. Closing this needs a list of passed stops in the state, which changes the state root.

**Tests.** `TestSnapshotAboveAStopDoesNotPassIt`, and `TestSnapshotAfterALaterVoteStillShowsTheEarlierStop` for the open part.
