# A lookup showed one position of a cycle, or one leg of a trade, as the payment

- **Found by** a model tester of the gateway.
- **Symptom.** `GET /v1/payments` for a settled cycle had `"credit_account":"0"`, and another firm's debit account.
- **Cause.** The end of an instruction is its first outcome, and the answer copied that outcome's transfer.
- **Fix.** For a cycle or a trade it has only the status and the position, as it does while they are open. A model tester then saw the same for a post of two legs. Its outcome looks like a row of a group, so such a lookup now also reads the legs.
- **Test.** `TestGatewayShowsNoLegOfACycleOrTradeAsAPayment`.
