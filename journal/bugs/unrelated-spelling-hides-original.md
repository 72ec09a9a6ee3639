# An unrelated payment hid the original of a marked reference

- **Found by** a model tester of payment files.
- **Symptom.** `000123` had paid 5.00, and `123` another firm 99.00. `PAID 123` paid the 5.00 again.
- **Cause.** A lookup prefers the identical spelling, whatever its terms. A second one, with a space appended, saw the lookalike, but only the first was fetched.
- **Fix.** If that second lookup finds a use with the row's terms, its receipt is the one compared.
- **Test.** `TestRerunIgnoresAChangeOfDefaultAccounts`.
