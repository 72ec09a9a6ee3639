# A reference that was copied from a CSV export paid again

- **Found by** a model that read the code.
- **Symptom.** `A;-1` was exported as `A;'-1`. In a payment file, that spelling settled a second time.
- **Cause.** The guard against formulas inserted an apostrophe after a semicolon, and folding ignores one only at the ends of a reference.
- **Fix.** Inside a cell the mark is the acute accent `´`, which folding drops anywhere. So execution itself refuses the copy. Refusing `;'` as damage was rejected: it would cover no client that states its own check.
- **Cost.** None. No release wrote the inner apostrophe.
- **Test.** `TestExportedReferenceIsALookalikeOfTheOriginal`.
