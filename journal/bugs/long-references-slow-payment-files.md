# References of many words made payment files slow

- **Found by** a model tester of the fixes of the gateway and of payment files.
- **Symptom.** 20,000 rows with references of eleven words took 9 to 17 s, against 3 s before [any note was refused](noted-reference-pays-twice.md) and 0.8 s in 0.5.0.
- **Cause.** Each run of words is an original: 66 for such a row. Deriving them took 65% of the client's time, mostly in regular expressions for dates and in a map of folded forms.
- **Fix.** A count of letter runs excludes most patterns, originals that differ only by a space are not made, hashes replace the map, and only a related use gets a result.
- **Test.** None times it. On 60,000 generated texts, the new code lacked an original of the old in three, all `46461%` for `46461.00%` beside a note, which neither finds without a note.

Seconds, and in parentheses the client's CPU seconds, alternately, with four validators and the client on two cores of a loaded machine:

| References | Before any note was refused | Before this fix | After |
|---|---|---|---|
| 100,000 as `Salary Anna1 S123 Smith 2027-02-01` | 2.6 (2.7), 2.8 (2.8), 3.4 (3.2) | 9.4 (8.0), 9.6 (8.5), 10.1 (8.0) | 6.5 (4.1), 7.8 (4.6), 7.8 (4.6) |
| 20,000 as `Salary Jan 2027 staff no 123 Anna Maria Smith dept 12` | 1.1 (1.5), 1.4 (1.7), 1.4 (1.7) | 6.4 (6.9), 4.8 (5.7), 6.5 (6.6) | 3.2 (2.0), 3.4 (2.1), 2.9 (1.8) |

The remainder is the number of queries, which several nodes answer. Two ways to reduce it were rejected, because each lets a payment repeat: a bound on the words of a note, and one query without terms
for a text that many rows share, which misses its other spellings. An index by accounts and amount would need one query for each row. It is a new stored format, and is not built.
