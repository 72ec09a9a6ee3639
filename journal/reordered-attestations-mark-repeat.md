# A faulty node made the first submission of a row a repeat

- **Found by** a model tester of the attestations: the first cause on real processes, the second by reading.
- **Symptom.** With one of seven proposers reversing attestations, 218 of 1,371 rows that were sent once had `is_repeat`. No money was wrong.
- **Causes.** `SubmitBatch` compared the committed bytes with those that it had admitted, and no signature covers the order of attestations. In the SDK, a
  `duplicate_reference` outcome, which can be another batch's, outweighed a receipt with the salt of the client's own batch.
- **Fix.** A call is first if it obtained every committed attestation. The SDK goes by the salt if it knows one.
- **Not chosen.** One common attestation does not suffice: a faulty witness can give two calls the same signature, and both would be first.
- **Limit.** Any node that sees a batch can submit the same bytes with attestations that it obtains itself. That equals another call, so the flag is set. Only the salt tells a signer that its batch executed.
- **Test.** `TestOnlyAnAttestationOfAnotherCallMakesABatchARepeat`, `TestDuplicateOutcomeOfAnotherBatchDoesNotMakeTheFirstSubmissionARepeat`.
- **Expected failure.** `TestAttestationsThatAFaultyNodeObtainsDoNotMakeTheOnlySubmissionARepeat` shows the limit.
