# Epoch proofs that outlived the log blocked `recreate-signer-record`

**Found by** a model, from reading; then reproduced on real processes.

**Symptom.** The only validator lost `log/` and kept `epochs/`. The command asked for a catch-up, or with a gap among the proofs for their repair. No peer could give either.

**Cause.** The refusal is right, because the proof shows that the agreed height gives up committed blocks. But unlike the other refusals, it had no way to give them up.

**Fix.** The check of the last proof comes first, and its message and the runbook give the step: move the later proofs aside on every stopped node. A flag was not chosen,
because nodes that never run the command hold such proofs too.

**Limit.** A surviving `evidence/` holds votes of the lost heights, so the node reports the new ones as a fork. That is the known issue `recreated-record-signs-again`.

**Test.** `TestEpochProofsOfALostLogRefuseANewSignerRecordUntilTheyAreGivenUp`.
