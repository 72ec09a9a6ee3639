# A dry run ignored a used reference

- **Found by** a model tester of the ledger.
- **Symptom.** `--dry-run` printed "would be settled" and exited with 0, while the real run was refused or returned an earlier failure.
- **Cause.** A node's preview judges only the state, and nothing checked the reference.
- **Fix.** `Client.FindActionResult` runs the reference check of a submission, and ends before the signing. `Client.PreviewAction` and the commands use it.
- **Cost.** A preview needs the firm's index, and each command checks its reference up to three times.
- **Test.** `TestDryRunAndRerunReportWhatTheReferenceDecides`.
