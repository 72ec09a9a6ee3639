# An unrelated payment hid the original of a marked reference

- **Found by** a model tester of payment files.
- **Symptom.** `000123` had paid 5.00, and `123` another firm 99.00. `PAID 123` paid the 5.00 again.
- **Cause.** A lookup prefers the identical spelling, whatever its terms. A second one, with a space appended, saw the lookalike, but only the first was fetched.
- **Fix.** Both uses are compared. A first version took the second in place of the first, and a model tester showed that a cancelled lookalike then hid the identical original.
- **Test.** `TestRerunIgnoresAChangeOfDefaultAccounts`.
