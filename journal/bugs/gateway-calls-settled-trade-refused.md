# A lookup at the gateway called a trade refused

- **Found by** a model tester of the clients and connectors.
- **Symptom.** `GET /v1/payments` gave 409 `refused` for an open trade, and for the second side of a settled one.
- **Cause.** Every outcome with an action was reported as the refusal that a payment under its reference would get.
- **Fix.** A lookup reports the outcome's own status: 202 while it is open, and `applied` for an action that moves no money.
- **Test.** `TestGatewayAnswersOnlyAboutThePaymentThatIsNamed`.
