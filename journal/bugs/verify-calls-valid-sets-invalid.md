# Two valid receipt sets were called invalid

- **Found by** a model tester of other testers' leads.
- **Symptom.** `verify SET1 SET2` parsed both as JSON proofs.
- **Cause.** A set was recognized only as the sole argument.
- **Fix.** If either argument is a set, both are audited as the files of a directory are.
- **Test.** `TestVerifyAccountsForEveryFileAndLeg`.
