# A revoked cycle settled after a new mandate

**Found by.** A model tester of the settlement functions.

**How it showed.** A member stopped a wrong cycle of 900.00 with `mandate revoke`, and granted a new mandate for the corrected one of 800.00. Both settled.

**Cause.** A cycle was checked against whichever mandate existed when it was funded. Likewise, an approval counted again once its revoked key had a role again.

**Fix.** From protocol 5 on, a mandate records the next instruction's sequence number whenever it becomes valid, and covers no older cycle. A renewal before the expiry keeps the number.
The directory counts the changes that let a key approve, and each such key has its count. An instruction records the count at its last approval, which also removes the void ones,
so one number serves all of its approvals. Groups from before protocol 4 follow the same rule.
Until a chain has upgraded, the SDK refuses a grant that would revive an open cycle. A restored key has [a guard of its own](restored-key-revives-approvals.md).

**Other attempts and limits.** Ending the cycles inside the revocation can exceed the 4,096 effects of an action. A mark on the revoked mandate is lost when a later grant deletes that record.
Removing a restored key's approvals at once would let one small action rewrite 131,072 instructions. The stopped cycle stays listed until it is funded, cancelled or expired.
The rows of a suspended firm still continue after its reinstatement, because a suspension is meant to be temporary.

**Cost.** A few bytes for each mandate and key, and for each instruction once any key has been added. A firm that removes a key by mistake must send its waiting rows again.

**Test.** `TestNewMandateRevivesNoCycle`, `TestMandateThatWasRevokedBeforeTheUpgradeRevivesNoCycle`, `TestRestoredKeyRevivesNoApproval`, `TestRestoredKeyApprovesALegacyGroupAgain`, and `.ci/upgrade-protocol-5.sh` for the guard.
