# A node drops an admitted batch whose attestations became void after its call closed

- **Found by** a model, as a conflict with the [API's promise](../docs/api.md) to keep a batch until it commits or expires.
- **Symptom.** If the validator set or the protocol changes before the batch commits, and its call has closed, the batch can stay unexecuted until it is submitted again.
- **Cause.** Only an open call obtains new attestations. The mempool drops a batch that no block can include.
- **Open** as `unattested-batch-dropped`. No fix was attempted; one needs a task that outlives the call.
- **Test.** `TestAdmittedBatchIsAttestedAgainAfterItsCallHasClosed`, expected to fail. It uses the protocol upgrade as the trigger.
