# One firm's non-ASCII references got honest firms demoted

- **Found by** a model, from [the cost of extended spellings](lookalike-table-gaps.md); then reproduced on real processes.
- **Cause.** An extended spelling took three passes over a map and one of a replacer. `CheckBatch` computed it for each row of each waiting batch, again after every commit.
- **Fix.** The table is an array that also holds the extended replacements, which takes `ListFoldedForms` from 3.0 to 0.9 µs for 28 strokes, and from 26 to 9 µs for 20 of U+FDFA.
  In protocol 3, `CheckBatch` leaves such rows to execution and attestations.
- **Failed.** Adding the folded length to a batch's weight: a full batch then exceeded a slice, and was never included.
- **Second cause.** Each user of an extended spelling folded it again, which looked up 15 characters for each U+FDFA.
- **Second fix.** `AppendExtendedForm` computes the same form from the reference itself, and `ListFoldedForms` takes 1.8 instead of 9.6 µs. A batch caches its forms for the repeated check of protocol 2.
- **Cost.** That cache takes up to 160 bytes a row. Such a row still costs more than in 0.3.0, because it has two keys.
- **Tests.** `TestFormsOfTheLongestExpansionNeedNoAllocation`, `TestRepeatedCheckOfABatchComputesNoExtendedSpelling`, `TestExtendedSpellingIsItsOnlyAllocation`. `TestFormsOfEveryCharacterAreFrozen` has the digest of the earlier code.

One firm submitted 720,000 rows to seven validators with two threads each, with a timeout of 40 s. The machine was busy, and its load varied between the runs.

| Reference | Build | Seconds | Lost rounds | Demoted firms |
|---|---|---|---|---|
| ASCII | Before, two runs | 6, 6 | 0 | 0 |
| 27 strokes | Before, two runs | 30, timeout | 7, 30 | 2, 2 |
| 27 strokes | With the array alone, two runs | 12, 13 | 0 | 0 |
| 27 strokes | With both changes, protocol 2 | 16 | 1 | 0 |
| A stroke and 17 of U+FDFA | 0.3.0 | 7 | 0 | 0 |
| The same | With the array alone | Timeout | 18 | 2 |
| The same | With both changes, two runs | 38, timeout | 0 | 0 |
| The same | With both changes, beside tests on the same cores | Timeout | 4 | 1 |
| The same | With both changes, protocol 2 | Timeout | 19 | 2 |
| The same | Before the second fix: protocol 3, protocol 2 | Timeout, timeout | 0, 23 | 0, 2 |
| The same | With the second fix, protocol 3, two runs | 17, 12 | 0 | 0 |
| The same | With the second fix, protocol 2, two runs | 13, 9 | 0 | 0 |
| The same | 0.3.0, two runs between those | 8, 14 | 0 | 0 |
