# A receipt with a successor commit could not be written again

- **Found by** a model tester of the clients, by reading.
- **Symptom.** An output file with the same receipt under other certificates would be refused as other content.
- **Cause.** The comparison left out `commit` and `confirm`, but not `successor`.
- **Fix.** It leaves that out too.
- **Test.** `TestReceiptsWithAConfirmAndWithASuccessorMakeOneClaim`.
