# A return with a lookalike `RtrId` paid again after the payer had changed its default account

- **Found by** a model tester of the gateway and of payment files, as the remainder of [the payee's change](lookalike-return-pays-changed-default.md).
- **Symptom.** `RET-1` paid after `Ret-1`, through the gateway and as a file.
- **Cause.** Payee terms hash the debit account, and that of a message is today's default.
- **Fix.** A message is looked up by *amount terms*, which have no account, and no payee for an agent without a BIC. A successor's reference file has a key for them.
- **Not taken.** A query for each of the firm's accounts: it can have 100,000.
- **A regression.** At first the terms never had a payee, and any lookalike counted. A model tester showed that a return to another firm then read as paid.
- **Cost.** A successor refuses a lookalike with the same UETR and amount even if it paid another firm. Its reference file has one more entry for each settled transaction of a message.
- **Test.** `TestSuccessorKnowsAMessageThatPaidAnEarlierDefaultAccount`.
