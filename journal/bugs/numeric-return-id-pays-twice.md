# A return paid again when a spreadsheet had changed its numeric `RtrId`

- **Found by** a model tester of the gateway and of payment files.
- **Symptom.** As a file, `123` paid after `000123`, and so did `123.0`, `'123`, a rounded number, and an id above 27 bytes in another letter case.
- **Cause.** The search for originals leaves lookalikes to the ledger. But the reference is `UETR/RtrId`, which is no number, or has a hash of the id. It cannot change, because paid returns have it.
- **Fix.** A file looks up those spellings of the id and of each of its originals. It refuses an unused id with an exponent, and looks up the integers that round to a long one: for two lost digits, and for five in the first and the last return.
- **Cost.** About 40 lookups for each number in an id. 10,000 returns with ids of seven digits took 2.4 s instead of 1.0; one run.
- **Two regressions,** which a model tester of the fix found. A long id that ends in 0 was refused, with the advice to add an apostrophe. That changes the reference, so the back office's own message then paid again.
  And the budget for rounded numbers counted references, not ids, so each id got all of it: that file took 36 s (`TestRepeatedNumberIsSearchedInFullOnlyTwice`).
- **A wrong guess.** The preceding integer was left out, to spare a series. The same tester showed that it paid twice, and that the one before it refuses the series anyway.
- **A further regression,** from a second model tester: that lookup missed a rounded id in a number format, which the refusal had covered.
- **Limit.** More lost digits, the rounding of a float64, a note beside a rounded id, and its leading zeros beyond ten returns at each end of a file are [a known issue](rounded-decimal-reference-pays-twice.md). A hashed id is found in lower, upper or title case for each of three words, and not as any other lookalike. The gateway looks up no changed ids, since programs send them.
- **Test.** `TestChangedReturnIDOfAMessageFileIsRefused`.
