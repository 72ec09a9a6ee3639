# A payment to a creditor behind its payee could not be cancelled

- **Found by** a model tester of these fixes.
- **Symptom.** A camt.056 that copied the payment's own `Cdtr`, a third firm, got `RJCR`, and the payment settled. Release 0.5.0 cancelled it.
- **Cause.** [The comparison of payees](request-ignores-other-payee.md) took the creditor for the payee.
- **Fix.** A cancellation compares only its assignee. The ledger does not record the creditor, so a request that differs from the payment only there cannot be told from this one. It cancels, which moves no money, and a recalled payment that settles does.
- **Test.** `TestGatewayAnswersOnlyAboutThePaymentThatIsNamed`.
