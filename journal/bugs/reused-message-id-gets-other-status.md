# A request for a message that reuses a UETR and a MsgId gets the other's status

- **Found by** reading, as a regression of [the rule that a request needs proof](unrecorded-message-gets-other-status.md). **The regression is fixed; the rest is open.**
- **Symptom.** A second message has the UETR and the `MsgId` of a paid one, and another payee. It times out. A pacs.028 with only those two ids gets `ACCC`.
- **Cause.** The `MsgId` is recorded with the first payment, and nothing on the chain knows the second.

| Attempt | Result |
|---|---|
| Require the amount and the payee in every request | Built, and removed. It closes the bug for every fault. But the documented camt.056 then [cancelled none of 10,000 waiting payments](large-cancellation-cancels-nothing.md), and all settled. That takes plain use, and this bug two reused ids and a fault |
| Require them only for a pacs.028 | Not built: the camt.056 keeps the bug, and the amount is optional in a pacs.028 |
| Remember each transaction from its arrival until it has an outcome or a recorded conflict | Chosen. A request reads that set first. A loop looks up what is left, and stores the ordinary record of a conflict, so other gateways and a restarted one know it about a second after the ledger answers |

- **Unlike the earlier queue,** it adds no kind of record, and writes only for a conflict that a receipt proves. An ordinary timeout costs one lookup.
- **A regression,** which a model tester of the fix found: a resend with `5.0` for `5.00` counted as a conflict. Each spelling is now kept and compared with the payment (`TestResendWithAnotherSpellingOfItsAmountIsNoOtherPayment`).
- **Another:** the repeat of a JSON payment to another account of the payee counted as one. The loop now compares the accounts' owners, as a resend does (`TestTimedOutRepeatOfAPaymentToAnotherAccountIsNoConflict`).
- **What remains.** A second message that never arrives, is refused as a whole, is sent as a file, or is lost with its gateway or beyond 200,000 others; and a request to another gateway before the record is stored.
  That gateway and the ledger are then in the same state as without the second message, and the request has the bytes of the documented one for the first. So only the first attempt can help.
- **Test.** `TestUnansweredResendHidesNoOtherUnansweredMessage`, which ends with the expected failure.
