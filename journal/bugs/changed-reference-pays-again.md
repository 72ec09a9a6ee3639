# A marked or converted reference paid again

**Found by.** A model tester of the desk's commands. It was a documented limit.

**How it showed.** `PAID INV-1`, `#INV-2`, `2027-03-15` for `3-15` and `12,345` for `12345` each paid a second time.

**Cause.** Damage was recognized by a list of forms, and every other change was a new payment.

**Fix.** `transfer submit` derives the possible originals of each reference and looks them up. It refuses the file if one has paid, or still may pay, the same accounts and amount. See [the design](../rerun-and-truncation.md).

**Cost.** For 200,000 rows, 0.3 s of client CPU time; 0.3 to 0.6 s of wall time more if all references are numbers.

**Test.** `TestMarkedReferenceHasItsOriginal`, `TestConvertedReferenceHasItsOriginal`, `TestNextReferenceOfASeriesIsNotRefused`, `TestChangedReferenceOfAPaymentIsRefused`.
