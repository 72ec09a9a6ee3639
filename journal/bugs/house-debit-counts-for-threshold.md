# The docs exempted a house's own debit from its threshold

- **Found by** a model tester of settlement.
- **Symptom.** A house's debit in its own cycle counted toward its daily threshold, which the docs denied. They also exempted transfers between own accounts from a threshold for each row.
- **Cause and fix.** The docs were wrong, and now state both rules. With the exemption, one key could pass any threshold by a cycle.
- **Test.** The tester's script; the code is unchanged.
