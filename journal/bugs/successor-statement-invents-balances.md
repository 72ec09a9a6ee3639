# A successor stated balances for its predecessor's time

- **Found by** a model tester of the clients and connectors.
- **Symptom.** A statement of a period before the genesis had the exported balance at both ends, no entry, and no provisional mark.
- **Cause.** Every time before the first block selects height 1, and the gateway and the command label the result with the requested times.
- **Fix.** `GetStatement` of the SDK refuses such a period on a chain with a predecessor. The raw API answers with heights and no times, and is unchanged.
- **Test.** `TestSuccessorReportsOnlyWhatItKnowsOfItsPredecessor`.
