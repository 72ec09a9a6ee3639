# `--out` replaced results with a desk's notes

**Found by.** A model tester of other testers' leads.

**How it showed.** Tuesday's results replaced Monday's, with an added column.

**Cause.** Only the start of the header was compared.

**Fix.** A results file is replaced only if it has the exact header, and no added cell or row. Unedited results of another payment file are still replaced: a daily job reuses one name, and a rerun of that file writes them again.

**Cost.** One more read of the old results.

**Test.** `TestOnlyUneditedResultsAreReplaceable`.
