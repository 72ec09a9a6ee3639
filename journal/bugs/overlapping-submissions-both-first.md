# Two overlapping submissions were both told that they were first

- **Found by** a model tester of the clients, on real processes.
- **Symptom.** Two clients sent one row at once. It paid once, and both had `IsRepeat` unset, so a program that books by that flag booked twice. `SubmitBatch` left `is_repeat` unset for every resend of the same bytes.
- **Cause.** Both signed identical bytes, and a receipt does not name its batch.
- **Fix.** The SDK adds randomness to the nonce of its Ed25519 signatures, also to its own signature of a draft that it submits. In protocol 3 a row's salt is a hash of its batch's signatures, so the
  receipt proves whose batch executed. A context does not show protocol 3; on an upgraded chain the SDK learns it from a quorum of the reference check.
  `SubmitBatch` sets `is_repeat` unless the committed batch has the randomized attestations that this call obtained. Batches, receipts and verifiers are unchanged.
- **Not chosen.** A nonce in the batch and the outcome changes both formats, and a client would have to know the protocol before it signs. A node's word on which signature committed can be false.
- **Cost.** One SHA-256 a row on each node. The salts of a batch are known to whoever holds it, as its rows are.
- **Drafts.** Clients that hold no signer's key submit the same signatures, and at first all had the flag unset. They cannot vary the batch, so they now take the entry node's
  `is_repeat`, as JSON clients do. After a resend, or a result from the index, none may be told that it was first.
- **Limit.** Two SDKs of 0.3.0, or any two before protocol 3, can both have the flag unset.
- **Test.** `TestOneOfTwoOverlappingSubmissionsIsARepeat`, `TestOneFirmCannotHideProtocol3FromOverlappingSubmissions`, `TestOneFirmCannotMakeARowOfProtocol2ARepeat`, `TestExactlyOneOfOverlappingSubmissionsIsTheFirst`,
  `TestAtMostOneSubmitterWithoutAKeyOfADraftIsTheFirst`.
