# The Node.js example named a field that did not differ

**Found by** a model tester of the ledger's rules, on real processes.

**Symptom.** A row with the reference of a pending post was rightly refused, but for its equal `debit_account`.

**Cause.** The example compared the row with an action, which has no accounts.

**Fix.** It reports `kind`, as the API does.

**Test.** "the reference of a pending post differs in its kind".
