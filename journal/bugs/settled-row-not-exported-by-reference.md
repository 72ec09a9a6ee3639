# A row that had waited could not be exported by its reference

- **Found by** a model tester of the desk's commands.
- **Symptom.** `receipt export --reference` found two rows, and advised the `waiting` one.
- **Cause.** The interim outcome and the end counted as two rows.
- **Fix.** The end of a firm's reference replaces its interim outcome.
- **Test.** `TestRowThatWaitedIsAuditedAndExportedByItsEnd`.
