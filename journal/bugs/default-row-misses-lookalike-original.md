# A row to `default` paid again after a row that had stated its account

- **Found by** a model tester of payment files.
- **Symptom.** `inv-7` paid account 201 without `credit_firm`, and `PAID INV-7` to `default` paid again. After a change of the default, so did `123` for `000123`, and a noted reference of a post. A review of the fix, and a model tester, added a lookalike of that reference.
- **Cause.** [Payee terms](../rerun-and-truncation.md#reruns-after-names-have-changed) found only a lookalike that had named the firm. The legs of a post were compared with today's account alone.
- **Fix.** Those terms also find a lookalike that named no firm, and the client compares the owners of the two accounts, for a leg too.
- **Test.** `TestRerunIgnoresAChangeOfDefaultAccounts`.
