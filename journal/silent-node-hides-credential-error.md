# A slow node hid another node's credential error

- **Found by** a failure of `TestCredentialErrorOfOneNodeIsNeverARefusal` on a busy machine.
- **Symptom.** A row timed out with "too few nodes have answered so far", although a node had answered `invalid_credential`.
- **Cause.** A reference check published its error only at the end of a pass, which a slow node or the first survey keeps open.
- **Fix.** The check records a refusal when it arrives. Only the text of the timeout error changes.
- **Test.** `TestSilentNodesDoNotHideACredentialError`. With 24 processes on one core for 100 s, the first test failed 32 times before the fix,
  and once in 232 runs after it. In that run the client had recorded no refusal within the test's timeout of 1 s.
