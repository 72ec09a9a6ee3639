# A camt.056 that was addressed to two agents cancelled the wrong payment

- **Found by** a model tester of the fixes of the gateway and of payment files.
- **Symptom.** Its header named the payee of the waiting payment, and its transaction the payee of a rejected message with that UETR. The waiting payment was withdrawn.
- **Cause.** Both agents were compared as one list, and one match sufficed.
- **Fix.** The header's agent applies only to a transaction that names none.
- **Test.** `TestGatewayAnswersOnlyAboutThePaymentThatIsNamed`.
