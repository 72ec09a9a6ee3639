# A file of amounts with three decimal places took quadratic time

**Found by** a model tester of the SDK and payment files.

**Symptom.** 50,000 rows gave no output in 60 s.

**Cause.** Each row searched all later rows for an amount that decides the decimal separator, and the failure was not kept.

**Fix.** The search runs once. The preview reports the decimal point.

**Test.** `TestAmountsWithThreeDecimalPlacesAreReadInLinearTime`.
