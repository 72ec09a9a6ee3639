# One reference that was used during a submission refused its whole batch

- **Found by** a model that read the code.
- **Symptom.** If a reference became used between the SDK's check and the admission, as by a posted group, the batch's unused rows ended as `refused` with `reference_used`. Shown against the SDK's fake nodes.
- **Cause.** A refusal by a quorum was applied to every entry of the batch.
- **Fix.** In a shared batch, only the next reference check decides which entry is used. The others are signed again.
- **Cost.** They still wait until the first batch has expired.
- **Test.** `TestUseBetweenCheckAndAdmissionRefusesNoOtherRowOfTheBatch`.
