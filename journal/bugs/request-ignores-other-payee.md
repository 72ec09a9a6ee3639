# A request was applied to a payment to another firm

- **Found by** a model tester of these fixes.
- **Symptom.** After a correction of only the payee under a used UETR, a pacs.028 got `ACCC`, and a camt.056 cancelled the first payment.
- **Cause.** The fix of [request-ignores-original-payment](request-ignores-original-payment.md) read no agent, on the guess that a request does not name the payee. Several of its elements can.
- **Fix.** If a request names other firms of the ledger by BIC, and not the one that was paid, its identity is uncertain. One that names the payee too is accepted, because a creditor's agent can be behind an intermediary. A payee from the agents file has no firm on the ledger, and is not compared. **Open:** a camt.056 that differs only in its creditor still cancels, because [refusing it was worse](payment-through-intermediary-cannot-be-cancelled.md).
- **Test.** `TestGatewayAnswersOnlyAboutThePaymentThatIsNamed`.
