# A noted reference paid again after the payee had changed its default account

- **Found by** a model tester of the latest fixes.
- **Symptom.** `INV-333` was paid to account 201 without `credit_firm`. The payee's default became 202, and `PAID INV-333` to `default` paid again.
- **Cause.** The check of originals compared the credit accounts without their owners, which the check of repeats does use.
- **Fix.** Both checks look up the owners. A row to `default` fetches the receipt of every used original, because the index cannot compare an unknown account.
- **Cost.** One more call for such a row. While its original is only in an archive that is down, it is not sent.
- **Test.** `TestRerunIgnoresAChangeOfDefaultAccounts`.
