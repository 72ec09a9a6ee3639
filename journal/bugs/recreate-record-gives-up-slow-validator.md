# `recreate-signer-record` took a slow validator for a silent one

- **Found by** reading, after [the fix for long delays](long-delay-stops-chain.md).
- **Symptom.** A validator whose link took over 8 s to form made the command refuse, and its only remedy was `--lost-validators`, which gives up that validator's blocks.
- **Cause.** It listened for 8 s, and dropped an answer that took over a second.
- **Fix.** Every answer counts. It listens for up to a minute while a silent validator that is not declared lost accepts connections.
- **Cost.** A refusal takes a minute for a frozen validator, and 15 s for an unreachable host.
- **Test.** `TestSurveyForASignerRecordWaitsForAValidatorThatAnswersLate`, `TestSurveyKeepsAnAnswerThatArrivesAfterTheProbe`.
