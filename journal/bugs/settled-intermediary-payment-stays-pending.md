# A settled payment through an intermediary stayed PDNG

- **Found by** a model tester of the fixes of the gateway and of payment files.
- **Symptom.** A pacs.028 with the payment's own creditor got `PDNG`, and a camt.056 `other_payment`. No release has this.
- **Cause.** Only a waiting payment had a record of its creditor, but every request needed one.
- **Fix.** [Every such payment has it](lost-creditor-record-blocks-cancellation.md).
- **Test.** `TestGatewayAnswersOnlyAboutThePaymentThatIsNamed`.
