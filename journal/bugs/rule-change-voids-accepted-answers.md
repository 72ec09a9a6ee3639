# A change of the witness rule crashed the client, or shortened an evidence list

- **Found by** CI, once, in a scenario; the evidence list by a search for the same mistake.
- **Symptom.** The SDK dereferenced a nil answer in `checkQueue.serveCalls` when a conviction committed. `ListEvidence` returned 19 of 20 cases without an error.
- **Cause.** Both judged the same answers twice, and a survey can change the witness rule in between. `lookUpReferences` then returned neither an answer nor an error.
- **Fix.** A reference check whose answers no longer suffice is repeated. Evidence lists are merged under the rule that accepted them.
- **Tests.** `TestReferenceCheckSurvivesAChangeOfTheWitnessRule` and `TestEvidenceListIsWholeAcrossAChangeOfTheWitnessRule` showed these symptoms before the fix.
