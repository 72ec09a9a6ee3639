# A note that reads as a counter pays a row again

- **Found by** a model tester of the fixes of the gateway and of payment files.
- **Symptom.** `INV-8 XXX`, `INV-8 out` and `INV-8 retry 2` paid again after `INV-8`.
- **Cause.** They read as a Roman numeral, a Portuguese month, and a label with the number 2.
- **Fix.** A counter that is a common marker too counts only after its predecessor, and the words for a further attempt are notes.
- **Still open** for `INV-1 (2)`, a bare date, and an unlisted word before 2. A fix exists: [refuse whatever contains a paid reference](../rerun-and-truncation.md#notes-and-series). It would refuse `RENT Feb` after `RENT` in every month, and is not built.
- **Test.** `TestAnyWordsAroundAReferenceAreANote`, and the expected failure `TestNoteThatOnlyCountsIsRefused`.
