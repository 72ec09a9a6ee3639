# A successor gave an unpaid row the answer of a paid one

- **Found by** a model tester of the clients and connectors.
- **Symptom.** A row that reused an old reference for another payment was refused with "has the status settled on an earlier chain", as a paid row is.
- **Cause.** The reference file has a hash of the terms, and the message ignored whether they matched.
- **Fix.** If they differ, the message begins "this row has not executed".
- **Test.** `TestSuccessorReportsOnlyWhatItKnowsOfItsPredecessor`.
