# A row with `Blocked (yes/no)` = `Y` was paid

**Found by** a model tester of the fixes of payment files, on real processes.

**Symptom.** The column was ignored with a warning.

**Cause.** Any name that ends in "no" counted as a number, like `Order no`.

**Fix.** The word "yes" marks an instruction, and so does "sí/no", which a further tester found. A one-letter flag in a column whose name ends in `ID` or has `note` is still taken for information.

**Test.** `TestYesOrNoColumnIsNoIdentifier`.
