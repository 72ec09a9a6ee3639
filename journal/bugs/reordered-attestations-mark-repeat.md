# A faulty node made the first submission of a row a repeat

- **Found by** a model tester of the attestations: the first cause on real processes, the second by reading.
- **Symptom.** With one of seven proposers reversing attestations, 218 of 1,371 rows that were sent once had `is_repeat`. No money was wrong.
- **Causes.** `SubmitBatch` compared the committed bytes with those that it had admitted, and no signature covers the order of attestations. In the SDK, a
  `duplicate_reference` outcome, which can be another batch's, outweighed a receipt with the salt of the client's own batch.
- **Fix.** A call is first if it obtained every committed attestation. The SDK goes by the salt if it knows one.
- **Not chosen.** One common attestation does not suffice: a faulty witness can give two calls the same signature, and both would be first.
- **Limit.** Any node that sees a batch can submit the same bytes with attestations that it obtains itself. That equals another call, so the flag is set. Only the salt tells a signer that its batch executed.
- **No rule of the nodes ends it.** Let a client send its bytes to node A. In one run a second client sends the same bytes to node B, whose copy commits; in another, a faulty node that saw them does.
  A submission needs no credential, so no honest node can tell the runs apart. B's caller must be first, because B cannot know of A's call, and so A's must be a repeat, or two clients book one payment.
  Only the client can break the tie: it signs with a random nonce and compares the receipt's salt, as the SDK does. The error is the safer one, since a timeout can also lose the only result without the flag.
- **Test.** `TestOnlyAnAttestationOfAnotherCallMakesABatchARepeat`, `TestDuplicateOutcomeOfAnotherBatchDoesNotMakeTheFirstSubmissionARepeat`.
- **Expected failure.** `TestAttestationsThatAFaultyNodeObtainsDoNotMakeTheOnlySubmissionARepeat` shows the limit.
