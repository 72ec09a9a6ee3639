# An unquoted `4,750.00 USD` was paid as 4.00

**Found by** a model tester who followed up leads.

**Symptom.** Before a memo column, 5 of 9 spellings paid 4.00.

**Cause.** The cell after a bare amount counted as its rest only if it had nothing but digits and points.

**Fix.** The number that starts that cell decides, whatever follows it.

**Cost.** A bare whole amount before a memo such as `750 chairs` is refused, until the amount has quotes or a decimal point.

**Test.** `TestSplitAmountWithASuffixIsRefused`.

**A regression.** The first fix also refused a whole amount before `2026-12-01` or `2027-001`, which a model tester of the fixes found. Digits that continue with further digits in one word are no rest of an amount.
