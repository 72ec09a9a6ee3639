# A payment without an end-to-end id could not be cancelled by a request with one

- **Found by** a model tester of these fixes.
- **Symptom.** A camt.056 for a waiting return got `other_payment`, and the return settled. Release 0.5.0 cancelled it.
- **Cause.** The fix of [request-ignores-original-payment](request-ignores-original-payment.md) took the payment's absent id for another one.
- **Fix.** An absent id differs only for a status request about a payment, whose resend then decides.
- **Test.** `TestGatewayAnswersOnlyAboutThePaymentThatIsNamed`.
