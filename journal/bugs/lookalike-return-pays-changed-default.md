# A return with a lookalike `RtrId` paid again after a change of the default account

- **Found by** a model tester of the fixes of rows to `default`.
- **Symptom.** `RET-1` paid after `Ret-1`, through the gateway, and as a file on a successor.
- **Cause.** The gateway looked up first uses only after a conflict, and another account makes none. A message file skipped its own reference in the reference file.
- **Fix.** The gateway looks up the payee terms of each return first, on both chains, and so does the file.
- **Cost.** A further round trip for a pacs.004, which needs a node of this release. Not timed.
- **Test.** `TestSuccessorKnowsAMessageThatPaidAnEarlierDefaultAccount`.
