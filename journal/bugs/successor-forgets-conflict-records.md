# A successor's gateway cancelled a payment on the recall of a rejected message

- **Found by** a model tester of the gateway.
- **Symptom.** A waiting payment was sent again to a successor. A camt.056 for another message with its UETR, which the predecessor had rejected, withdrew it.
- **Cause.** The record of the rejection was only in the predecessor's reference file.
- **Fix.** [A request needs proof of its payment](unrecorded-message-gets-other-status.md), which that message has on neither chain.
- **Test.** `TestSuccessorReportsOnlyWhatItKnowsOfItsPredecessor`.
