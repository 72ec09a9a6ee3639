# A revoked auditor key failed the calls that a firm's key could serve

- **Found by** a model, as a lead; a test of the API reproduced it.
- **Symptom.** A call with a valid firm token and the token of a key that is no auditor's failed with `PERMISSION_DENIED`, also for that firm's accounts.
- **Cause.** [The fix for firms' keys](revoked-key-blocks-other-firms.md) left out auditor tokens.
- **Fix.** The refusal applies once the call has needed a right that no other token gives, and would fail or omit accounts or groups without it.
  A model tester found that `ListGroups` still counted the poster's right as needed for a counterparty; a right is now needed only if no other one shows the group.
- **Tests.** `TestInvalidAuditorKeyBlocksOnlyTheReadsThatNeedIt`, `TestInvalidAuditorKeyBlocksNoGroupOfACounterparty`.
