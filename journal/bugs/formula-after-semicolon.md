# A reference became a formula where the list separator is the semicolon

**Found by** a model tester of the SDK and payment files.

**Symptom.** Split at semicolons, the exported reference `INV-1;=1+1;` has the cell `=1+1`.

**Cause.** Only the first byte of a cell was checked.

**Fix.** An acute accent follows each semicolon, tab or line break before a formula character.

**Cost.** Such a reference differs by that accent in CSV exports. JSON has the exact text.

**Test.** `TestNoCellIsAFormulaUnderAnotherSeparator`.
