# Before the stop, a file with an optional field was unknown in every rerun

- **Found by** a model tester of the runbooks.
- **Symptom.** An export with an `End To End ID` column, which 0.4.0 ignored, got `unknown` with an encoding error and the advice to run it again.
- **Cause.** Neither the file nor its rows were checked against the chain's protocol.
- **Fix.** The SDK [refuses such a row](optional-field-fails-others-before-stop.md). `transfer submit` refuses the whole file with exit status 2 if such a row has an unused reference, so a rerun of a paid file still reports. It advises `--ignore-column` only if the fields decide nothing about the payment.
- **Test.** `TestOptionalFieldRefusesOnlyItsOwnRowInProtocol3`, `TestFileWithOptionalFieldsIsRefusedBeforeProtocol4`.
