# An unrelated lookalike hid the payment that a row to `default` repeated

- **Found by** a model tester of [the preceding fix](default-row-misses-lookalike-original.md). No release has this.
- **Symptom.** `0042` paid another firm, or failed, and `000042` then paid the same amount to a default account. After a change of that account, `42` paid again.
- **Cause.** Payee terms matched any row without `credit_firm`, and a lookup has one answer. The fix had judged two such lookalikes too rare.
- **Fix.** The node compares the owner of the credit account, and skips a lookalike that has failed, at once or after it waited.
- **Test.** `TestRerunIgnoresAChangeOfDefaultAccounts`.
