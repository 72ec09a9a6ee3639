# A statement from the future had a final opening balance

- **Found by** a model tester of the desk's commands.
- **Symptom.** `account statement --start T` gave an unmarked opening balance for a future T, which later changed.
- **Cause.** Only the end decided `IsProvisional`.
- **Fix.** A start time or first height beyond the last block makes it provisional too. See also [open-statement-closes-too-late](open-statement-closes-too-late.md).
- **Test.** `TestReadsAtTheEdgeOfWhatIsKnown`.
