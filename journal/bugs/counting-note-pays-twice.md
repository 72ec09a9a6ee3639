# A note that reads as a counter pays a row again

- **Found by** a model tester of the fixes of the gateway and of payment files.
- **Symptom.** `INV-8 XXX`, `INV-8 out` and `INV-8 retry 2` paid again after `INV-8`.
- **Cause.** They read as a Roman numeral, a Portuguese month, and a label with the number 2.
- **Fix.** A counter that is a common marker too counts only after its predecessor, and the words for a further attempt are notes.
- **Still open** for `INV-1 (2)`, a bare date, and an unlisted word before 2. The list of words for a further attempt now has those of seven languages, which closes `INV-1 Versuch 2` and no class.
- **No rule can decide it.** One desk pays `FEE` and then the next fee as `FEE 10/01`. Another pays `FEE`, ticks it off as `FEE 10/01`, and runs the file again. The ledger, the file and the clock are the same, and the first must pay without a flag.
  The two tests below submit those very rows. [Refusing both](../rerun-and-truncation.md#notes-and-series) is the only way to protect the second desk.
- **Other evidence, rejected by argument.** Repeats elsewhere in the file show a rerun, but a desk ticks off every paid row, so none is left. A date that equals the first payment's misses a note of any other day, and refuses a fee that is named after the day before it is paid.
- **Test.** `TestAnyWordsAroundAReferenceAreANote`, `TestNextReferenceOfASeriesIsNotRefused`, and the expected failure `TestNoteThatOnlyCountsIsRefused`.
