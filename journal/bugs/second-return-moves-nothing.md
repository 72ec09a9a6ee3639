# A second return without an id was accepted and moved nothing

- **Found by** a model tester of other testers' leads.
- **Symptom.** Two pacs.004 of 40.00 without `RtrId` both got `ACCC`; the payer received 40.00.
- **Cause.** Both have the reference `UETR/`, so the second was a repeat.
- **Fix.** Such a return is a repeat only with the same bytes. Otherwise it gets `PDNG` and the advice to add an `RtrId`, and so does a pacs.028 for it; see [gateway-answers](../gateway-answers.md#which-payment-a-transaction-means).
- **Cost.** A rebuilt return without `RtrId` no longer gets `ACCC`.
- **Test.** `TestGatewayAnswersOnlyAboutThePaymentThatIsNamed`.
