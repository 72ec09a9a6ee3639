# One firm's revoked key stopped the other firms of a config

- **Found by** a model tester of the clients, on real processes.
- **Symptom.** Every read and payment file of the other firm failed with `permission_denied`.
- **Cause.** A node refused the call at the first token without rights.
- **Fix.** The refusal applies once the call needs that firm's rights, and would fail or omit accounts or groups without them. A first version charged such a key's calls to the firm's share,
  which `TestSubmissionIgnoresACredentialThatIsNotAccepted` caught.
- **Test.** `TestInvalidKeyOfOneFirmBlocksOnlyTheReadsOfThatFirm`.
