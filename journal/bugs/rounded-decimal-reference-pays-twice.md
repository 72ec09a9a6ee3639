# Further conversions of a spreadsheet paid again

- **Found by** a model tester of payment files. No spreadsheet was run.
- **Symptom.** `1-2-3` as `2003-01-02`, `1 1/2` as `1.5`, `77%` as `0.77`, `5 PM` as `5:00 PM`, `20270110.001` as `20270110`, and `1234567.1234567` as `1234567.123` each settled again, as a payment and as a trade.
- **Cause.** No original was derived for them.
- **Fix.** Each has its originals now. For a rounded number those are all that round to it, ten times as many for each lost digit, so a file has a budget:

| Numbers | Lost digits that are searched |
|---|---|
| The first and the last of 9 to 11 characters with a fraction | Five, which is all of a spreadsheet's 15. It rounds a whole column, and one original refuses the file |
| The others of that kind | As many as 100,000 lookups allow, and at least one |
| Shorter ones and integers, of six digits or more | As many as 1,000 lookups allow; for a date at least one |

- **Cost.** On four cores with blocks of 200 ms, old and new alternately: one row such as `1234001.123` took 0.23, 0.19 and 0.19 s, and now 0.40, 0.61 and 0.60 s; 1,000 rows 0.18 to 0.19 s, and now 0.80, 0.79 and 0.99 s. Files of 1 and 1,000 integers took 0.18 to 0.20 s with both.
  A post is looked up for each leg: a model tester measured 3.8 s instead of 0.2 for 16 legs.
- **Still open** beyond that budget, for an original of over 15 digits, and with a note beside the rounded number. The index finds only a whole reference.

| Not built | Why |
|---|---|
| Refuse an undeclared number of 11 characters | It refuses the honest series `123456.0001`, and misses `1234567.0001`, which rounds to an integer |
| Refuse an undeclared number of over 11 characters | It refuses the honest `20270110.001`, and protects nothing that is already paid |
| A failing row under the rounded form, beside each such payment | It protects nothing that is already paid, or that a program pays |

- **Test.** `TestRoundedDecimalNumberHasItsOriginal`, `TestRoundedDecimalReferenceIsRefused`, and the expected failure in `TestLargeFileSearchesItsFirstAndLastRoundedNumbersInFull`.
