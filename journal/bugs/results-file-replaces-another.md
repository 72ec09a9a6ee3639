# `--out` replaced results with a desk's notes

**Found by.** A model tester of other testers' leads.

**How it showed.** Tuesday's results replaced Monday's, with an added column.

**Cause.** Only the start of the header was compared.

**Fix.** A results file is replaced only if it has the exact header, and no added cell or row. It must also have a reference in common with the payment file, so a corrected file still replaces its results. The first fix left that out, for a daily job that reuses one name, and so kept replacing the results of other files against the promise.

**Cost.** One more read of the old results.

**Test.** `TestOnlyUneditedResultsAreReplaceable`.
