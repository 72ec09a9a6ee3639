# A second encoding of a batch suppressed its offer

- **Found by** a model tester of the attestations, by reading; a unit test confirmed it.
- **Symptom.** A voter that stored a batch with other attestations accepted a block that omitted the overdue batch.
- **Cause.** A pass selects batches by key, which covers the attestations, and the mempool stores one for each id. `admitBatches` dropped the selected copy without an offer.
- **Fix.** It offers the selected copy, once for each id and round, and renews the lifetime of the stored one. A block with either copy meets the offer.
- **Test.** `TestStoredCopyWithOtherAttestationsDoesNotSuppressAnOffer`.
