# A node drops an admitted batch whose attestations became void after its call closed

- **Found by** a model, as a conflict with the [API's promise](../../docs/api.md) to keep a batch until it commits or expires.
- **Symptom.** If the validator set or the protocol changes before the batch commits, and its call has closed, the batch can stay unexecuted until it is submitted again.
- **Cause.** Only an open call obtains new attestations. The mempool drops a batch that no block can include.
- **Fix.** A closing call hands its admitted, uncommitted batches to one goroutine of the server. At each height that releases those that no block can include, and obtains new attestations where necessary.
  After a change of the validators, it and every open call also submit their other batches again, because the mempool may have held and dropped a copy with other attestations.
- **Cost.** One check of each such batch at each height, and its memory until it commits or expires. Like the mempool, the set does not survive a restart.
- **Tests.** `TestAdmittedBatchIsAttestedAgainAfterItsCallHasClosed`, whose trigger is the protocol upgrade, and `TestBatchOfAClosedCallIsRetainedUntilItExpires`.
