# A row with `Invoice blocked` = `X` was paid

**Found by** a model tester of payment files, on real processes.

**Symptom.** The column was ignored with a warning. Without "Invoice" in its name, the file was refused.

**Cause.** The words "invoice", "created", "issued" and the like made a column information beside any unknown word.

**Fix.** They count only in a whole name that is known, such as `Invoice ref` or `Created by`.

**Cost.** Other such columns need `memo` in their names.

**Test.** `TestRecordWordDoesNotMakeAnUnknownColumnInformation`.

**A regression.** The first fix refused `Invoice No` = `27-01-0042` and `Created at (UTC)`, which a model tester of the fixes found. Both names are now known: `TestInvoiceNumberMayResembleADate`.
