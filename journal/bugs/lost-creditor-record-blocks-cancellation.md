# A payment through an intermediary could not be cancelled after a disconnect

- **Found by** a model tester of the fixes of the gateway and of payment files.
- **Symptom.** The caller disconnected before the answer. A camt.056 with the payment's own creditor got `other_payment`, and the payment settled later. No release has this.
- **Cause.** The creditor was recorded after the payment, in the request's context, and a failure was ignored.
- **Fix.** The record is stored before the payment is sent. It has the accounts and the amount, so that of a rejected message does not apply to the payment.
- **Cost.** A message with a creditor behind its payee takes one more block, now also if it settles at once. A payment that 0.5.0 has sent needs a resend, or a request that names its `InstdAgt`.
- **Later.** [A request now needs proof of its payment](unrecorded-message-gets-other-status.md), which replaced the record of the creditor by that of the `MsgId`.
- **Test.** `TestMessageIsRecordedBeforeItsPayment`.
