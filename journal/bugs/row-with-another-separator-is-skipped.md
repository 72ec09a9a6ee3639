# A row above the header was skipped if it had another separator

**Found by** a model tester of payment files, in a dry run.

**Symptom.** A semicolon-separated payment above a comma-separated header was taken for a title, and not paid.

**Cause.** Title rows were split only at the header's separator.

**Fix.** They are split at each accepted separator, and a data row refuses the file.

**Test.** `TestDataRowWithAnotherSeparatorAboveTheHeaderIsRefused`.

**A regression.** The first fix refused the title `Payment run, Friday, January 8, 2027`, which a model tester of the fixes found. Another separator now also needs an integer account and, after a further tester's street address, an amount without letters: `TestTitleWithCommasIsNoDataRow`.
