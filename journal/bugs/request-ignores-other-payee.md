# A request was applied to a payment to another firm

- **Found by** a model tester of the gateway's fixes.
- **Symptom.** After a correction of only the payee under a used UETR, a pacs.028 got `ACCC`, and a camt.056 for the rejected message cancelled the first payment.
- **Cause.** The ledger has neither the `MsgId` nor the creditor of a payment, and a rejection left no trace. A request that stated only those could not be compared, and was applied to whatever had the UETR.
- **Fix.** A rejection is [recorded on the ledger](../gateway-answers.md#records) before it is answered, by the gateway and by `transfer submit`. So is a creditor behind the payee of a waiting payment. A request that does not state the amount and the payee is compared with those records, and refused if it can mean another transaction. Agents from the agents file, and member ids, are compared too.
- **Cost.** `AM05` takes one more block and two actions. Such a request takes one more lookup, which needs a current height. Not timed.
- **Later.** [A request now needs proof of its payment](unrecorded-message-gets-other-status.md), which replaced the record of the creditor.
- **Test.** `TestGatewayAnswersOnlyAboutThePaymentThatIsNamed`.
