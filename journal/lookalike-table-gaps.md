# Strokes and some quotes were not folded

- **Found by** a model tester of the SDK.
- **Symptom.** `Łódź` paid again as `Lodz`, and `O'Brien` as `O´Brien`.
- **Cause.** The table removes only the accents that Unicode decomposes, and lacks some kinds of quote.
- **Fix.** The table is a consensus rule and stays. A reference whose extended spelling folds differently gets a second key in the index, and lookups try both.
  An existing index answers under rule 2 while it reads its history again for those keys, and under rule 3 afterwards.
- **Cost.** One pass over the history after the upgrade, behind all other indexing.
- **Open.** Execution does not compare such rows, so both pay in one block, or [past a proposer](lagging-node-admits-lookalike-of-paid-group.md) that is faulty or has just started. That needs a new protocol.
  `TestRowsWithAndWithoutAStrokeThatAreAdmittedTogetherPayOnce` is expected to fail.
- **Test.** `TestRowIsRefusedAfterALookalikeWithAStroke`, `TestIndexOfAnEarlierReleaseKeepsItsCoverageWhileItGainsExtendedSpellings`.
