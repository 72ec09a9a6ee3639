# An agent with two contradicting names was paid

- **Found by** a model tester of other testers' leads.
- **Symptom.** `InstdAgt` had one firm's BIC and another's clearing member id. The first was paid.
- **Cause.** `readAgent` returned at the BIC.
- **Fix.** Both names are read, in the header and in the transaction. If the agents file knows the member id, its account must be the BIC's. The directory does not know the owner of an account, so two accounts of one firm count as a contradiction too.
- **Test.** `TestRefusalNamesItsCause`, `TestEquivalentMessagesGiveTheSameTransfer`.
