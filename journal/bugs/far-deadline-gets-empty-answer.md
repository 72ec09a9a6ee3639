# A far deadline gave empty answers

- **Found by** a model tester of the gateway.
- **Symptom.** A waiting payment with the deadline `9999-12-31T23:59:59-05:00` got HTTP 202 with an empty body.
- **Cause.** In UTC that is the year 10000, which `json.Marshal` refuses, and its error was dropped.
- **Fix.** Answers show at most the end of 9999, in XML too. A failed encoding is an HTTP 500.
- **Test.** `TestGatewayAnswersOnlyAboutThePaymentThatIsNamed`.
