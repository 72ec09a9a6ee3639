# On a successor, a failed lookalike hid a settled one

- **Found by** a model tester of the desk, by reading; a model fixer reproduced it on real nodes.
- **Symptom.** `INV-7` to account 202 failed, and `inv-7` to account 201 of the same firm settled. With 202 as the default, `PAID inv-7` to `default` paid again on the successor, and `Inv-7` was reported as a lookalike of a failed row. The same chain refused both, and so did a successor without the failed row.
- **Cause.** `FindPredecessorPayment` stopped at any use with the row's present accounts, before it tried the payee's other accounts.
- **Fix.** Only a settled use ends the search.
- **Cost.** If a lookalike of a failed row to `default` has settled, a rerun of that row on the successor refuses its file and names the settled one. Before, only the row was refused, as failed.
- **Test.** `TestSuccessorRefusesChangedReferencesOfItsPredecessor`.
