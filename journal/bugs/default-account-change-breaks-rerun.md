# A rerun was refused after the payee changed or closed its default account

**Found by.** A model tester of the settlement functions.

**How it showed.** A settled group read as `refused`, and a file with a closed default exited with 2.

**Cause.** Defaults and BICs were resolved before any lookup, and only the conflict of an ungrouped row was repaired.

**Fix.** Package `firstuse` looks up the reference first, compares what the user stated, and gives the row the accounts of its first use. See [the design](../rerun-and-truncation.md).

**Cost.** That of the lookalike for a default account.

**Test.** `TestRerunIgnoresAChangeOfDefaultAccounts`.
