# The consumer of a feed lost file descriptor 3

- **Found by** a model tester of this round's fixes.
- **Symptom.** `--exec 'cat >&3' 3>>FILE` failed. No release has this.
- **Cause.** The pipe to the watchdog took that number.
- **Fix.** The pipe takes the first number that the caller has not opened. A shell can name only those up to 9, so a caller that opens all of 3 to 9 loses 9.
- **Test.** `TestFeedRestartsBookEveryEntryOnce`.
