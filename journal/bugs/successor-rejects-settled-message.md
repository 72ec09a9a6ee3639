# A successor's gateway rejected a settled message

- **Found by** a model tester of the gateway.
- **Symptom.** A message with a creditor behind its payee had settled. On the successor, its resend got `RJCT` with `not_found on an earlier chain`, and a waiting one could not be sent again. No release has this.
- **Cause.** Its record was in the predecessor's reference file. That refusal was wrapped into the result of each transaction, and read as the payment's earlier status.
- **Fix.** A [record's](../gateway-answers.md#records) reference depends on the chain id, and no payment waits for a record or wraps its error.
- **Test.** `TestSuccessorReportsOnlyWhatItKnowsOfItsPredecessor`.
