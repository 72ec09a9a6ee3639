# The advice for a padded header paid again what 0.5.0 had paid

- **Found by** a model tester of the upgrade.
- **Symptom.** Release 0.5.0 paid `INV-5;` from a padded file. This release refused that file, and advised the original one, whose `INV-5` paid again.
- **Cause.** Originals were derived only by removing symbols.
- **Fix.** The first and the last row of a payment file are also looked up with padding, which changes a whole column. The refusal of the header names the safe step.
- **Cost.** Up to two more lookups for each of those rows. Not timed.
- **Test.** `TestReferenceThatWasPaidWithPaddingIsRefusedWithoutIt`.
