# A lookup showed one position of a cycle, or one leg of a trade, as the payment

- **Found by** a model tester of the gateway.
- **Symptom.** `GET /v1/payments` for a settled cycle had `"credit_account":"0"`, and another firm's debit account.
- **Cause.** The end of an instruction is its first outcome, and the answer copied that outcome's transfer.
- **Fix.** For a cycle or a trade it has only the status and the position, as it does while they are open.
- **Test.** `TestGatewayShowsNoLegOfACycleOrTradeAsAPayment`.
