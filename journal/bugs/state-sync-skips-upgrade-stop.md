# A node without an upgrade passed the stop by state sync, and voted

**Found by** a model tester of upgrades, on real processes.

**Symptom.** A validator was down during an upgrade. It returned 250 heights later without the new release, installed a snapshot above the stop, and voted.

**Cause.** A state counted as stopped only at exactly the stop height.

**Fix.** Every state at or above the stop is stopped unless `completed_upgrades` lists the upgrade.

**Cost.** A new or wiped node needs the entry in `completed_upgrades`. One that [has run above the stop](update-stops-above-passed-stop.md) does not.

**Second fix.** The state held only the last stop, so a snapshot from after the vote for the next one hid it. In protocol 3 the state lists every passed stop,
and a new node needs all their names. A stop that protocol 2 had already replaced is in no state; every release with protocol 3 is later than it.

**Tests.** `TestSnapshotAboveAStopDoesNotPassIt`, `TestSnapshotAfterALaterVoteStillShowsTheEarlierStop`.
