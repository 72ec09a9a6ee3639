# The upgrade steps omitted a successor's reference files

- **Found by** a model tester of the attestations.
- **Symptom.** On a successor chain whose nodes lacked the `.references` files, every row was `unknown` after the stop for protocol 3.
- **Cause.** Before the stop a client's own check suffices, and after it validators must attest. The runbook's steps did not say so, and the node only logged a warning.
- **Fix.** The runbook has the step, and `zuvaro status` raises an alarm with the firms' names in every protocol.
- **Test.** `TestStatusReportsAMissingReferenceFile`.
