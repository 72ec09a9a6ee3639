# An audit silently skipped proofs with other extensions

- **Found by** a model tester of the desk's commands.
- **Symptom.** A set named `tuesday.set` and a forged `INV-3.receipt` were left out of `verify DIR`, which exited with 0.
- **Cause.** Files were selected by extension, and the others were not counted.
- **Fix.** Both verifiers also know a file by its first 4 KiB, and name on standard error every file and subdirectory that they skip. A hidden file needs the usual extension, because an interrupted write leaves one. Failing on any other file was rejected: a desk keeps its payment files there.
- **Test.** `TestVerifyAccountsForEveryFileAndLeg`, and `web/test/cli.test.ts`.
