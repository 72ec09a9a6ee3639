# `evidence list` omitted the fork proof of an own node that was cut off

- **Found by** a model tester of the [read barrier for evidence](lagging-node-hides-conviction.md), which caused it.
- **Symptom.** The node raised the fork alarm, and the command printed "No evidence".
- **Cause.** A quorum of other firms answered while the own node waited for its barrier, and its list was dropped.
- **Fix.** The SDK lists an own node's cases before the barrier too, and adds them to the result.
- **Test.** `TestEvidenceListKeepsTheCasesOfAnOwnNodeThatIsCutOff`.
