# A convicted validator showed no alarm once its epoch had ended

**Found by** a model tester of the operator's tools, on real processes.

**Symptom.** With the firm's bond frozen, `zuvaro status` exited with 0 and `zuvaro_validator_named` was 0.

**Cause.** The check looked only in the current validator set, which a conviction makes the validator leave.

**Fix.** A node outside the set looks its consensus keys up in the tenures. `status` also says that a node with a validator key is not in the set.

**Test.** `TestConvictedValidatorKeepsItsAlarmAfterItLeavesTheSet`.
