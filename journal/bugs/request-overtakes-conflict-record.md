# A request overtook the record of its rejected message

- **Found by** a model tester of the gateway.
- **Symptom.** A pacs.028 or camt.056 came 0.3 s after a message that reused a UETR, or went to another gateway after an outage. It was applied to the other payment.
- **Cause.** The record that spoke against the request was still on its way.
- **Fix.** [A request needs proof of its payment](unrecorded-message-gets-other-status.md), so a late record causes no wrong answer.
- **Test.** `TestRequestForAMessageThatTimedOutGetsNoOtherPayment`.
