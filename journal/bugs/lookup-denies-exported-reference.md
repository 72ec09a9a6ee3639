# `transfer get` denied a reference that was copied from a CSV export

- **Found by** a model tester of the commands, on real processes.
- **Symptom.** `+4420-INV-9` and `INV-7;-CN-2` paid. With the spellings of the results file, the lookup said "has not used".
- **Cause.** The CSV writer marks formulas with `'` or `´`, and the lookup removed neither.
- **Fix.** Before "not used", the command also tries `tablefile.ListUnmarkedTexts`. It skips a spelling that the marks have made too long.
- **Cost.** One more read for each such spelling.
- **Test.** `TestLookupFindsAReferenceAsTheResultsFileSpellsIt`.
