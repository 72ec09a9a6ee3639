# On an old chain, one silent firm blocked the list of firms

- **Found by** a model tester of other testers' leads.
- **Symptom.** With the own node down, 9 to 11 of 12 runs of `firm list` and `governance status` failed on an idle chain that was older than the evidence age.
- **Cause.** `first_unexpired_height` then rises with every block, so answers that are one hedge delay apart differed.
- **Fix.** That of [the instruction lists](silent-firm-blocks-instruction-lists.md). No field is exempt from the comparison, so the next one that depends on the height needs no special case.
- **Test.** `TestSilentOrLateFirmCannotSeparateHonestAnswers`.
