# A stopped chain served no statement with an end time

- **Found by** a model that read the code.
- **Symptom.** Without a quorum, `account statement --end` failed even for a period that had closed long before.
- **Cause.** The SDK and the node both required a current read, although a later block proves that the period is complete.
- **Fix.** Both skip it if their latest block closes the period. A period that no block has closed still fails, because the chain may resume with a block inside it; the error names the height to use.
- **Cost.** One more request for a statement whose end has only just passed.
- **Test.** `TestClosedPeriodHasAStatementOnAStoppedChain`.
