# A reused results file lost its mode and group

- **Found by** a model tester of this round's fixes.
- **Symptom.** From the second day on, `--out` had the mode 0600. No release has this.
- **Cause.** The results of another file were kept by a rename.
- **Fix.** Their content is copied, and the file is emptied.
- **Test.** `TestDeskCommandsReportEveryEnd`.
