# A restored validator forked the chain in an epoch between its backup and the present

**Found by** a model tester of [the fix for old backups](old-backup-signs-again.md), on real processes. **Fixed in part.**

**Symptom.** A validator had 25% of the power at its backup and at its restore, and 54% in between. It reached only a peer that had stopped in that epoch. The two decided
the later heights again and settled a reference twice, and evidence named the restored one.

**Cause.** Its own record counted in the fence of whatever set it had caught up to. There the quorum that answered and the one that had gone on shared only the restored validator.

**Fix.** A commit certificate with the own signature above the record of the start proves a rollback. In another set than that of its start, such a validator, if it has a third
of the power, also needs answers from two thirds of the remaining power. The rule only delays a fence, so it allows no signature that was refused before.

**Cost.** None for an intact disk, which never sees that proof, for a record that the operator has just recreated, or for a validator with under a third of the current power,
which catches up past that set. One with a third, restored from another set against the runbook, waits while over a third of the remaining power is down, or until it is restarted.

**Tests.** `TestRestoredValidatorSignsNothingWithAStalePeerOfAnIntermediateSet` failed without the fix. `TestRestoredValidatorOfEveryCurrentQuorumResumesWithTwoThirdsOfTheOthers`
and `TestValidatorWhosePowerRoseWhileItWasDownResumesWithAnyQuorum` guard against the first two options below.

| Option, rejected by reasoning | Why |
|---|---|
| Never count the own record after a proven rollback | No quorum exists without a validator that has a third. A restore of one of four during a stall would not resume either |
| Apply the rule without the proof | It stalls an intact validator whose power rose while it was down |
| Require every other validator | One that is down would stall a restore that works today |

## Still open

`isolated-old-backup-signs-again` covers these, and the runbook now names every set since the backup:

- Two thirds of the remaining power are stale too, or the validator was alone in that set. That looks like a chain that stopped there.
- Several restored validators have a third only together.
- The node has no proof: it is restarted at the stale peer's height, which its record has reached by then, or its backup is from before its first start, or state sync takes it to the first height of an epoch. Keeping the proof across a restart needs a new record format.
