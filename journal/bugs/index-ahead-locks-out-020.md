# After step 1 of the upgrade, release 0.2.0 could not open the data directory

**Found by** a model tester of upgrades, with both real binaries.

**Symptom.** Two firms built their indexes at overlapping times. One node then failed every start of 0.2.0 with "signer record has format version 2".

**Cause.** The two 0.3.0 nodes linked, and the older one installed the other's snapshot. The signer recorded that jump, which needs version 2 of the record.

**Fix.** In protocol 1 this release does not vote, so it no longer writes the signer record there. It records one jump when it reaches protocol 2.

**Not chosen.** Refusing snapshots of protocol 1: a node that was down during the vote needs one to reach the stop quickly.

**Test.** `TestStateSyncInProtocol1LeavesTheSignerRecordUnchanged`.
