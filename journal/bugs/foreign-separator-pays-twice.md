# A file paid again after a spreadsheet with another list separator saved it

**Found by.** A model tester of the desk's commands.

**How it showed.** The header ended in `reference;` and the rows in `INV-5;`. Five of six rows paid again.

**Cause.** Column names are compared by their letters and digits, but the cells kept the padding.

**Fix.** Every reader refuses a column name that starts or ends with a list separator. If only a row is padded, the lookup of originals finds the earlier payment.

**Cost.** None.

**Test.** `TestFileThatWasSavedWithAnotherListSeparatorIsRefused`, `TestChangedReferenceOfAPaymentIsRefused`.
