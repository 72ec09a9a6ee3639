# References with a name and two digits made a file 25 to 50 times as slow

**Found by.** A model tester of the fixes of payment files.

**How it showed.** 10,000 rows such as `Иванов-01` took 17 to 20 s. No release has this.

**Cause.** Any word outside ASCII before two digits stood for each of twelve months, which gave hundreds of lookups a row. So did a date after a description.

**Fix.** A locale has twelve months, so in a file with more than 24 such words they are names. A spreadsheet converts only whole cells, so a date beside several words is converted back only if one of them marks a note. Sharing lookups among rows was rejected, because a payroll's rows have different terms, and a limit on the word's length, because `王伟` is shorter than `heinä`. The script's file now takes 0.71 s, against 0.99 s for its control (one run, on a shared machine).

**Cost.** In a file with such names, a converted date is found only in a language with a table.

**Test.** `TestReferencesWithNamesHaveFewOriginals`.
