# A restored validator with a reset clock did not wait for the current validators

**Found by** a model tester of clock faults, by reading. The simulator then showed it.

**Symptom.** A [restored quorum of an old set](old-backup-signs-again.md), whose clock was an hour behind, signed an old height again at once.

**Cause.** A tip from the clock's future had the age 0, so its epoch seemed current, and the fence skipped its discovery period.

**Fix.** A clock that is more than `max_clock_drift_ms` behind the tip gives the longest period.

**Cost.** Such a node signs 3 s later, or 6 s if it is a quorum alone.

**Test.** `TestRestoredQuorumWithAClockBeforeItsTipWaitsForLatePeers`.

## Still open

A clock that is restored with the disk, as by a machine's snapshot, looks like a quick restart, and gets no wait. That is part of `isolated-old-backup-signs-again`.
