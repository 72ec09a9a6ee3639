# The advised flags for a lost archive were refused

- **Found by** a model tester of the runbooks. No release has this.
- **Symptom.** With `archive.writer` in its config, `recreate-signer-record` refused the flags that its own error and the runbook gave.
- **Cause.** They cleared the location and not the writer, and the test's config had no writer.
- **Fix.** Both texts clear the writer too.
- **Test.** `TestArchiveRefusesALowAgreedHeight` now takes the flags from the error.
