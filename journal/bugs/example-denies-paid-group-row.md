# The Node.js example called a paid row a duplicate

- **Found by** a model tester of the clients, on real processes.
- **Symptom.** A row that a posted group had paid got `duplicate_reference`.
- **Cause.** The example and the guide compared the row with the post's outcome, which has no accounts.
- **Fix.** They follow an action to its group's result.
- **Test.** `examples/nodejs/run.sh`.
