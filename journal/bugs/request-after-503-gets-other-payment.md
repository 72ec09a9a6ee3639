# After HTTP 503, a request for that message got another payment

- **Found by** a model tester of the gateway's records.
- **Symptom.** After 10 s of an outage, a message that reused a UETR for another payee got HTTP 503. A pacs.028 with its `MsgId` then got `ACCC`, and a camt.056 cancelled the other payment.
- **Cause.** Only transactions that had become transfers were recorded as unanswered, and that step needs a recent directory.
- **Fix.** Every parsed payment message that fails with anything but HTTP 400 is recorded. Its terms come from the last directory, whatever its age. Without one, they are the hash of the message, which only a payment of the same bytes has.
- **Cost.** Two actions for each such transaction. A message that is recorded once by its hash and once by its accounts counts as two, so a request for it must state the amount and the payee. Not timed.
- **Later.** [A request now needs proof of its payment](unrecorded-message-gets-other-status.md), which replaced these records.
- **Test.** `TestRequestAfterServiceUnavailableGetsNoOtherPayment`.
