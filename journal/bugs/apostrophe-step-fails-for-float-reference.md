# The apostrophe made no repeat of a paid reference that a float64 holds

- **Found by** a model tester of the upgrade.
- **Symptom.** A file with `1234567890123457024`, which 0.5.0 had paid, was refused as rounded. With the advised apostrophe, the row was refused as a lookalike.
- **Cause.** The SDK ignored the apostrophe only before the forms that it refuses itself, and files refuse this one too.
- **Fix.** It ignores it before both.
- **Test.** `TestMarkedNumberWithThePrecisionOfAFloatIsARepeat`.
