# A restored home directory rolled back the signer mark

- **Found by** a model tester of the runbooks, on real processes.
- **Symptom.** Three of four homes were restored from copies while the fourth validator was down. They decided an acknowledged height again, and were named.
- **Cause.** The default mark is inside the home, and a copy of it counted like the original. So did no mark at all.
- **Fix.** A validator whose mark is a copy, is missing, or is below a witness starts as on an empty disk. [The design](../signer-mark.md#a-mark-that-knows-its-copies) has the options and what remains.
- **Cost.** A moved or restored validator waits for one commit of the others. With a third of the power in that state, the chain needs `recreate-signer-record`.
- **Test.** `TestRestoredHomesSignNothingAndKeepTheAcknowledgedPayment`, `TestRecordIsUsedOnlyWithTheOriginalMark`, `TestWitnessExposesABackupThatIsWrittenIntoTheOriginalFile`, `TestMarkOfRelease050IsToldFromItsCopies`.
