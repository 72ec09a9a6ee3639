# A pacs.028 after a timeout reported ACCC for a message that never paid

- **Found by** a model tester of the fixes of the gateway and of payment files.
- **Symptom.** A message reused a settled UETR for another payee, and got `PDNG` during an outage. A pacs.028 with its `MsgId` then got `ACCC`.
- **Cause.** Only a proven conflict was recorded, and a missing record read as no other message.
- **Fix.** A transaction without a result queues records of its `MsgId` and its terms, which are stored when the ledger answers. A request reads the queue and the ledger, and is refused if that `MsgId` had other terms than the payment. The records do not depend on which message executes first.
- **Cost.** Four actions for each such transaction, 256 at a time. Not timed.
- **Later.** [A request now needs proof of its payment](unrecorded-message-gets-other-status.md), which replaced that queue.
- **Test.** `TestRequestForAMessageThatTimedOutGetsNoOtherPayment`.
