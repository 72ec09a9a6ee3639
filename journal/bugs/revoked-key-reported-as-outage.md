# A revoked key was reported as an outage

- **Found by** a model tester of the SDK and payment files.
- **Symptom.** `transfer submit` said "the ledger does not answer", and its dry run exited with 0.
- **Cause.** Every error of the first reads counted as silence.
- **Fix.** A refusal of the credential is named, and fails a dry run too.
- **Cost.** None.
- **Test.** `TestRevokedKeyIsNotReportedAsAnOutage`.
