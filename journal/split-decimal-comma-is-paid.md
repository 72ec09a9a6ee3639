# An unquoted `4.750,00` was paid as 4.75

**Found by** a model tester of payment files, on real processes.

**Symptom.** Beside a row with `12.50`, the row paid 4.75, and `00` became its memo.

**Cause.** Any amount with a decimal point ruled out that a comma had split a decimal number.

**Fix.** That reading also counts if the next column is free text, and its cell is up to three digits with at most a sign or an asset code, or starts with two digits after a grouped number.
Before a column of numbers, such as `Customer ID`, the row is valid as written and cannot be told from an intended one.

**Cost.** A bare whole amount before a memo of up to three digits is refused, until the amount has quotes or a decimal point.

**Test.** `TestSplitDecimalCommaIsRefusedBesideDecimalPoints`.
