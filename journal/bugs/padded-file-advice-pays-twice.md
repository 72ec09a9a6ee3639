# The advice for a padded header paid again what 0.5.0 had paid

- **Found by** a model tester of the upgrade.
- **Symptom.** Release 0.5.0 paid `INV-5;` from a padded file. This release refused that file, and advised the original one, whose `INV-5` paid again.
- **Cause.** Originals were derived only by removing symbols.
- **Fix.** The first and the last 10 rows of a payment file are also looked up with padding, which changes a whole column. The refusal of the header names the safe step.
- **Cost.** 96 queries for each of those rows, and the lookup of their own references. Not timed.
- **A regression,** from a model tester of the fix: `25` was refused after `0.25`, which is a lookalike of `,25`. Omitting that query paid a padded `,1001` twice, as a further tester showed, so its use now counts only if it starts with the comma. A successor still refuses `25`.
- **Still open,** as `padded-rows-between-new-rows-pay-twice`, for rows further inside. A model tester showed it when only one row at each end was looked up. All rows would take 9.6 million queries for 100,000,
  about 30 s at the rate that [rounded numbers](rounded-decimal-reference-pays-twice.md) reach, in every run of a file that takes 2 s.
- **Test.** `TestReferenceThatWasPaidWithPaddingIsRefusedWithoutIt`.
