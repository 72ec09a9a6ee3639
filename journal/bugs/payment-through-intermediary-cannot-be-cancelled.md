# A payment to a creditor behind its payee could not be cancelled

- **Found by** a model tester of these fixes.
- **Symptom.** A camt.056 that copied the payment's own `Cdtr`, a third firm, got `RJCR`, and the payment settled. Release 0.5.0 cancelled it.
- **Cause.** [The comparison of payees](request-ignores-other-payee.md) took the creditor for the payee.
- **Fix.** At first a cancellation compared only its assignee. Now the creditor of such a payment is [recorded](../gateway-answers.md#records), and a request that names it cancels.
- **Later.** [A request now needs proof of its payment](unrecorded-message-gets-other-status.md), which replaced the record of the creditor.
- **Test.** `TestGatewayAnswersOnlyAboutThePaymentThatIsNamed`.
