# A rerun executed a row that had failed

**Found by** a model tester of the SDK and payment files.

**Symptom.** A row failed with `unknown_account` and was paid under a new reference. After the account was opened, a rerun paid the first row too.

**Cause.** The config's first firm signed for an unknown debit account, and the owner signed later. So the row had two identities.

**Fix.** With several firms' keys, an unknown debit account refuses the file. With one firm's key the identity is fixed, and the row still fails with a receipt. A row that an earlier release signed for the wrong firm cannot be recognized, so the changelog says to delete it from its file.

**Other options.** Reporting only that row as `refused` would have the same fault: `refused` promises that it never executes, and a rerun would execute it.

**Cost.** One unknown account stops the whole file of such a config.

**Test.** `TestNoFirmSignsForAnUnknownDebitAccountAmongSeveral`.
