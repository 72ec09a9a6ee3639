# A lookalike paid again after the payee changed its default account

**Found by.** A model tester of the settlement functions.

**How it showed.** `123` paid after `000123`.

**Cause.** Lookalikes are compared by account numbers, and `default` had become another one.

**Fix.** Package `firstuse` looks up the reference first, compares what the user stated, and gives the row the accounts of its first use. See [the design](../rerun-and-truncation.md). The index finds the lookalike by the payee's firm.

**Cost.** For 200,000 rows to `default`, 0.6 s more in a first run and 0.9 to 1.8 s in a rerun.

**Test.** `TestRerunIgnoresAChangeOfDefaultAccounts`.
