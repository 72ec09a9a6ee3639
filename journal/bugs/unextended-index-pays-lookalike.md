# A lookalike paid while an upgraded index added its keys

- **Found by** a model, from reading; then reproduced on real processes.
- **Symptom.** 0.3.0 paid 2 million rows and `Łódź`. Two seconds after the binary was replaced, `Lodz` paid again.
- **Cause.** The index answered and attested before it had read its history again for [the keys of extended spellings](lookalike-table-gaps.md).
- **Fix.** Until then, a lookup walks the sorted keys for every form that can extend to the query's. Folding drops `´`, so the block decides each candidate; one whose block is unreadable counts as a use.
- **Rejected.** Answering nothing until the pass ends would stop every firm with one node for that time.
- **Limit.** A form above 62 bytes is stored as a hash, which no search finds. The index does not cover a firm with such a key, or such a query, until the pass ends.
  That rule first applied only in protocol 3, and a real node in protocol 2 paid such a lookalike again. Now it refuses the row, after a wait of 6 s with 2 million rows of history.
  `TestLookalikeOfAHashedFormIsNeverReportedAsUnused` failed before.
- **Cost.** During the pass, a random hexadecimal reference took 14 µs instead of 0.7, in a cached index of 90,000 (`BenchmarkFindReferencesWithoutExtendedKeys`, one run).
  These seeks use no Bloom filter, so an index that exceeds the memory reads the disk for them; that was not measured.
- **Tests.** `TestExtendedSpellingLeadsToTheFoldedFormOfItsText`, `TestBlockDecidesWhetherAKeyWithoutAnApostropheIsALookalike`, `TestOnlyHashedFormsAreUnsearchableUntilTheirKeysAreAdded`.
  `TestIndexOfAnEarlierReleaseKeepsItsCoverageWhileItGainsExtendedSpellings` had asserted the miss.
