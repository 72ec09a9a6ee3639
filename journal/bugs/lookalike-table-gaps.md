# Strokes and some quotes were not folded

- **Found by** a model tester of the SDK.
- **Symptom.** `Łódź` paid again as `Lodz`, and `O'Brien` as `O´Brien`.
- **Cause.** The table removes only the accents that Unicode decomposes, and lacks some kinds of quote.
- **Fix.** The table is a consensus rule and stays. A reference whose extended spelling folds differently gets a second key in the index, and lookups try both.
  An existing index answers under rule 2 while it reads its history again for those keys, and under rule 3 afterwards.
- **Cost.** One pass over the history after the upgrade, behind all other indexing.
- **Protocol 3.** Execution did not compare such rows, so both paid in one block, or [past a proposer](lagging-node-admits-lookalike-of-paid-group.md) that was faulty or had just started.
  The window now has the second key too, which doubles its memory for those rows. One key under the extended form would not do: `D´Arcy` is a lookalike of both `DArcy` and `D'Arcy`,
  which are none of each other. [The upgrade](pending-group-lookalike-pays-twice.md) is as for posted rows.
- **Measured.** Execution and commit of 5,000 rows on a busy machine, three alternating runs, in µs a row for protocol 2 against 3: ASCII 0.69 to 0.73 against 0.61 to 0.81;
  `Łódź-2027-N` 2.8 to 3.0 against 2.1 to 2.4; 28 stroked letters 7.1 to 8.8 against 5.2 to 5.8. The work on extended spellings moved from the commit to execution, and so precedes the prevote.
- **Test.** `TestRowsWithAndWithoutAStrokeThatAreAdmittedTogetherPayOnce`, `TestRowIsRefusedAfterALookalikeWithAStroke`, `TestIndexOfAnEarlierReleaseKeepsItsCoverageWhileItGainsExtendedSpellings`.
