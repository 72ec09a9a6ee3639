# An amount in a second number format was paid 1,000 times too high

**Found by** a model tester of the SDK and payment files.

**Symptom.** `1 234,567` was paid as 1,234,567 in a file that also had `2,000.500`.

**Cause.** Every grouping character was mapped to one placeholder, so a number could mix them, and its decimal separator passed as grouping.

**Fix.** A number has one grouping character. `offset_ms` with a point is refused where the file may group with points.

**Test.** `TestNumberHasOneGroupingCharacter`, `TestOffsetWithAPointIsRefusedBesideDecimalCommas`.
