# A new payment whose reference was rounded to a used one was reported as settled

- **Found by** a model tester of the latest fixes. It was a regression of [an unreleased fix](paid-reference-refused-after-upgrade.md).
- **Symptom.** `4000123456789010000` was paid. A spreadsheet rounded the next payment's `4000123456789010002` to it, and the command reported a settled repeat and exited with 0.
- **Cause.** Any used damaged reference counted as the row's own execution. But rounding and error values turn a whole series into one text.
- **Fix.** Those forms are refused even if they are used, and the refusal gives both remedies: an apostrophe for the earlier payment, the original for a further one.
- **Cost.** The unchanged rerun of such a row that 0.5.0 has paid needs that apostrophe, so the first tester's script fails for its two rounded rows, although nothing pays twice.
  Dates and question marks still count as repeats; two references with equal accounts and amounts can share those too.
- **Test.** `TestRerunOfADamagedReferenceThatIsPaidReportsItsOutcome`.
