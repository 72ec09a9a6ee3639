# A lookalike of a group that 0.2.0 had posted stayed `unknown`

- **Found by** `.ci/upgrade.sh`, when a model extended it to posted groups.
- **Symptom.** After the upgrade, a transfer `trade-3` for a row of the pending group `Trade-3` got `unknown` and the advice to run the file again, instead of a refusal. Nothing was paid.
- **Cause.** The SDK and the entry node took a post for the use of its rows only with the status `pending`. Protocol 1 gave a post the status `settled`.
- **Fix.** A settled action of a block with a version 1 context counts too. The refusal shows the group's rows if it has paid, and otherwise the status `applied`.
- **Cost.** None.
- **Tests.** `TestSettledActionAnswersATransferOnlyInProtocol1`, and step 6 of `.ci/upgrade.sh`.
