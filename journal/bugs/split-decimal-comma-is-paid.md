# An unquoted `4.750,00` was paid as 4.75

**Found by** a model tester of payment files, on real processes.

**Symptom.** Beside a row with `12.50`, the row paid 4.75, and `00` became its memo.

**Cause.** Any amount with a decimal point ruled out that a comma had split a decimal number.

**Fix.** That reading also counts if the next column is free text, and its cell is up to three digits with at most a sign or an asset code, or starts with two digits after a grouped number.
A model tester of that fix found the same before `Payee`. So `4.750` of an asset with under three decimal places is refused before two digits or a dash in any column.

**Cost.** A bare whole amount before a memo of up to three digits and three letters is refused, until the amount has quotes or a decimal point.

**Tests.** `TestSplitDecimalCommaIsRefusedBesideDecimalPoints`, `TestGroupedAmountWithASplitFractionIsRefusedBeforeAnyColumn`.

## Still open

`4,75` before a column of identifiers, in a row that lacks its last cell, has the bytes of the amount 4 and the identifier 75, as a spreadsheet saves them.
No reader can refuse one and accept the other: `split-amount-before-identifier`, in `TestSplitFractionIsRefusedBeforeAnIdentifierColumn`.
