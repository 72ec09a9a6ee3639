# `--out` replaced results with a desk's notes

**Found by.** A model tester of other testers' leads.

**How it showed.** Tuesday's results replaced Monday's, with an added column.

**Cause.** Only the start of the header was compared.

**Fix.** A results file is replaced only if it has the exact header, and no added cell or row. Unedited results without a reference in common with the payment file are renamed, with the time as a suffix. The first fix still replaced those. The second refused them, as the manual said, and at once stopped a tester's script and two tests that reuse one name, as a daily job would.

**Cost.** One more read of the old results.

**Test.** `TestOnlyUneditedResultsAreReplaceable`.
