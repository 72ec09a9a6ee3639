# Dates and misdecoded text of other locales paid again

**Found by** a model tester of payment files, on real processes. The saved forms were written by a script, not by a spreadsheet.

**Symptom.** `8-1-2027`, `2027/1/10`, `feb-27`, `M√ºller-1` and five more paid a second time.

**Cause.** The patterns knew US and German dates and Windows-1252. A trailing no-break space, the second byte of `à`, was trimmed before the test.

**Fix.** Any plausible day, month and year other than ISO 8601, with a time; month names of twelve languages; Windows-1250, Windows-1251 and Mac Roman.
For those three encodings the decoded text must be of common characters, or `l’école` and `Wien–Österreich` would count as misdecoded.
The Portuguese and Italian months `out`, `set` and `gen` count only after a day, because they start ordinary references.

**Cost.** More genuine references need an apostrophe, such as `1-2-27`. A list of forms stays incomplete; only references with check characters close the class.

**Test.** `TestCheckDamage`.
