# A mistyped cursor moved the cursor file beyond the chain

- **Found by** a model tester of these fixes.
- **Symptom.** After one run with `--cursor 99999:0`, later runs delivered nothing, and the true position was lost.
- **Cause.** [Since the flag counts](cursor-file-overrides-cursor.md), any higher position was saved.
- **Fix.** A cursor above the file's is compared with the chain's height first.
- **Test.** `TestFeedRestartsBookEveryEntryOnce`.
