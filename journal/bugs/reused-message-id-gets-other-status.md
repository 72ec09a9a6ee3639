# A request for a message that reuses a UETR and a MsgId gets the other's status

- **Found by** reading, as the remainder of [the rule that a request needs proof](unrecorded-message-gets-other-status.md). It is open.
- **Symptom.** A second message has the UETR and the `MsgId` of a paid one, and another payee. It times out. A pacs.028 with only those two ids gets `ACCC`.
- **Cause.** The `MsgId` is recorded with the first payment, and nothing on the chain knows the second.
- **Attempts.** A queue in the gateway recorded unanswered messages. It covered this while that gateway ran, needed three further fixes, and was deleted with the new rule, so this case is a regression of that change.
  If the second message never arrives, the request has the bytes of the documented one for the first, and only refusing that would help. A gateway could still remember the messages that it has seen; that was not built again.
- **Test.** The expected failure at the end of `TestUnansweredResendHidesNoOtherUnansweredMessage`.
