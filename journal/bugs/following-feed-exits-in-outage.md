# A following feed with a stored cursor exited if it started during an outage

- **Found by** a model tester of this round's fixes.
- **Symptom.** `feed --follow --cursor STORED --cursor-file FILE` exited with 1 after its timeout. No release has this.
- **Cause.** The check of the cursor against the chain's height ran once, before the loop that retries.
- **Fix.** The check retries by the same rule. A new cursor file is now created after it, so a mistyped cursor is not saved.
- **Test.** `TestFeedChecksANewCursorBeforeItSavesItAndWaitsThroughAnOutage`.
