# Splitting a payment evades the approval threshold (open)

- **Found by** a review of the documents.
- **Symptom.** One key pays any amount in rows that are each within the threshold.
- **Cause.** The threshold applies to each row, and the state keeps no sum.
- **Why it is open.** A sum is replicated state. A check in the client or in an entry node does not bind the holder of a stolen key, who can use any node.
- **Needed.** In the next protocol, a threshold has a period, and limits the sum of the firm's single-key debits in it.
- **Test.** `TestSplitPaymentNeedsTwoKeys`, which is expected to fail.
