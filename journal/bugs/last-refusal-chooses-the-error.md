# A faulty firm chose the error of a refused read

- **Found by** the settlement scenario on a starved machine, once it [required an answer to each read](checks-pass-without-coverage.md#unanswered-reads).
- **Symptom.** `GetLegs` failed with the lying firm's `reference_used`, where the honest nodes said `permission_denied`. In the same way, one firm could make a read fail with `ErrUnauthorized`.
- **Cause.** The SDK counted every permanent refusal toward the quorum, whatever its code, and returned the last.
- **Fix.** The nodes of one code must be a quorum.
- **Cost.** Refusals with different codes, none of which has a quorum, are retried until the timeout. The message may still be that of a faulty node with the right code.
- **Test.** `TestLastRefusalOfAFaultyFirmIsNotTheErrorOfARead`.
