# A successor denied a reference that its predecessor had paid

- **Found by** a model tester who followed up a lead.
- **Symptom.** `transfer get` said that the firm had not used it.
- **Cause.** Only submissions read the reference file.
- **Fix.** The SDK and the node look the reference up in it, and answer `REFERENCE_USED` with the old status. A node without the file answers `HISTORY_UNAVAILABLE` instead of `NOT_FOUND`.
- **Cost.** None.
- **Test.** `TestLookupDoesNotDenyAReferenceOfThePredecessor`.
