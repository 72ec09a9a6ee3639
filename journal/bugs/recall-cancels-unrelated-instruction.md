# A camt.056 cancelled a post whose reference was its UETR

- **Found by** a model tester of the gateway.
- **Symptom.** A post or a side of a trade had a UETR as its reference, and a message that reused it got `AM05`. The camt.056 for that message withdrew the post.
- **Cause.** The outcome of an action was exempt from the comparison with a request, but not from the cancellation.
- **Fix.** No message makes an action, so a request for one is refused. `POST /v1/cancellations` still cancels it.
- **Test.** `TestGatewayAnswersOnlyAboutThePaymentThatIsNamed`.
