# One firm's revoked key stopped the other firms of a config

- **Found by** a model tester of the clients, on real processes.
- **Symptom.** Every read and payment file of the other firm failed with `permission_denied`.
- **Cause.** A node refused the call at the first token without rights.
- **Fix.** The refusal applies once the call needs that firm's rights, and would fail or omit accounts or groups without them. A first version charged such a key's calls to the firm's share,
  which `TestSubmissionIgnoresACredentialThatIsNotAccepted` caught.
- **Test.** `TestInvalidKeyOfOneFirmBlocksOnlyTheReadsOfThatFirm`.

## A firm that the chain does not know

- **Found by** a model's reading of the code, and reproduced in a test.
- **Symptom.** A token that named an unknown firm, such as an applicant, failed every call, also those of the other tokens.
- **Cause.** The first fix kept that refusal, because it tracks a key's rights by the firm's id.
- **Fix.** Such a token gives no rights, and fails a call only if no other token has any. The node repeats a read during which it learns of that firm, so it omits none of its data.
- **Tests.** `TestTokenOfAnUnknownFirmFailsOnlyTheCallsThatNameIt`, `TestLaggingNodeOmitsNoAccountOfAFirmThatItAdmitsDuringTheCall`.
