# A resumed restore omitted a confirm certificate

- **Found by** `TestRestoreContinuesAfterACrashAtEveryWrite`, once a further write had changed which seed each crash gets.
- **Cause.** A crash kept a commit and lost the next record. The second run skipped every stored height.
- **Fix.** A restore copies the archive's certificate for each stored height without one.
