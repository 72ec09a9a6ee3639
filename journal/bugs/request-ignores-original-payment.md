# A request was applied to another payment with its UETR

- **Found by** a model tester of the gateway.
- **Symptom.** A pacs.028 for a second payment under a used UETR got `ACCC`, and its camt.056 cancelled the first.
- **Cause.** Only the UETR of a request was read.
- **Fix.** The amount and `EndToEndId` that a request states are compared with the outcome before anything is reported or cancelled; see [gateway-answers](../gateway-answers.md#which-payment-a-transaction-means). So is [its payee](request-ignores-other-payee.md). A request that states none of them is about the payment that has the UETR.
- **Test.** `TestGatewayAnswersOnlyAboutThePaymentThatIsNamed`.
