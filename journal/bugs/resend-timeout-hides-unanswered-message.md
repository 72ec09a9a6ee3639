# A resend that timed out hid another message without a result

- **Found by** a model tester of the gateway's records.
- **Symptom.** In an outage, a payment was sent again, and another message reused its UETR for another payee. A pacs.028 without a `MsgId` then got `ACCC`, and a camt.056 cancelled the payment. No release has this.
- **Cause.** A request was exempt if any unanswered message had the payment's terms. All of them must have them, and a set of used references cannot show that.
- **Fix.** The action of `uetr-unanswered` names the terms, and the ledger keeps its first use. A sender that finds other terms, in its queue or as a conflict, stores `uetr-mixed`. A request is refused if the first terms differ from the payment's, or if that record exists. This holds across gateways, and for two messages with one `MsgId`.
- **Cost.** A request that finds the record also reads its receipt. An unanswered transaction takes two actions instead of four, and up to two more after a conflict. Not timed.
- **Later.** [A request now needs proof of its payment](unrecorded-message-gets-other-status.md), which replaced these records. Two messages with one `MsgId` are no longer told apart that way.
- **Test.** `TestUnansweredResendHidesNoOtherUnansweredMessage`.
