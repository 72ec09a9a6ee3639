# One faulty validator blocked the lookups of its firm's other validators

- **Found by** a model, as a lead; a test of the lookup server reproduced it.
- **Symptom.** While one validator kept requests for a future height open at a node, that node declined the lookups and attestation requests of the firm's other validators.
- **Cause.** [An earlier fix](attestation-flood-blocks-firms.md) gave a firm's validators common queues, which are served in order of arrival.
- **Fix.** Each validator has its own queues and byte limit. The firm's rate is divided between its validators that wait, and the firm still gets at most one lookup slot.
- **Cost.** A node queues up to 2 MiB for each validator instead of each firm, and each validator has its own burst.
- **Test.** `TestValidatorWithFullQueuesDelaysNoOtherOfItsFirm`.
