# A successor gave no status for a message that had paid an earlier default account

- **Found by** a model tester of the gateway's fixes.
- **Symptom.** The resend, and a request with the amount and the payee, got `PDNG` for ever, the request with a false cause.
- **Cause.** Only today's credit account was tried in the reference file.
- **Fix.** Its [payee keys](successor-pays-default-lookalike-twice.md) are tried too.
- **Limit.** After a change of the payer's own account, or with an export of 0.5.0, the answer stays `PDNG`, and says to ask the earlier chain.
- **Test.** `TestSuccessorKnowsAMessageThatPaidAnEarlierDefaultAccount`.
