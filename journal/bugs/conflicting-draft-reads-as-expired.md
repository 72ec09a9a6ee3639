# A draft whose other firm had used its reference waited a window, and read as expired

- **Found by** a model tester of the SDK, by reading.
- **Symptom.** `SubmitDraft` returned after the reference window, which is two minutes by default, with `ErrExpired`.
- **Cause.** The submitter sees only its own index. A duplicate that this lacks was taken for too many lookalikes, which a new signing outlasts.
- **Fix.** A batch executes once, and a draft is never signed again. Once its own salts show a duplicate, and the own index no repeat, it is refused with `ErrReferenceUsed` and that reference.
- **Later.** A model tester submitted the draft again, which signs with other salts, and waited the window again. Those outcomes could be another draft's, and a co-signer with a faulty node could then have this one refused and settled.
  So they count once a node of the own firm, or a quorum of others, has named them for this batch.
- **Test.** `TestDraftWhoseOtherFirmHasUsedItsReferenceIsRefusedAsAConflict`, `TestConflictingDraftIsRefusedWithinItsWindowAtEachSubmission` and `TestOneForeignNodeCannotRefuseADraftWithTheDuplicateOfACopy`.
