# A request for a message that left no record got another payment's status

- **Found by** model testers of the gateway, as the remainder of [three fixes](status-request-after-timeout-reports-other-payment.md).
- **Symptom.** A message reused a UETR for another payee, and never arrived or lost its gateway. A pacs.028 with its `MsgId` got `ACCC`, and a camt.056 cancelled the other payment.
- **Cause.** A request was applied unless a record spoke against it.
- **Fix.** It is applied only [with proof](../gateway-answers.md#records): it states the amount and the payee, or its `MsgId` was recorded with them. The queue of records and three of their kinds are deleted.
- **Cost.** A second row for each transaction. A request with only a UETR gets no status, and neither does one with only the `MsgId` of a message that 0.5.0 has sent.
- **Limit.** If the second message also reuses the `MsgId` and gets no `AM05`, a request that omits their difference has the bytes of the documented request for the first.
- **Test.** `TestRequestForAMessageThatTimedOutGetsNoOtherPayment`, `TestMessageIsRecordedBeforeItsPayment`.
