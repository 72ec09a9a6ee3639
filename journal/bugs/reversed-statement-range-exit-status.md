# A statement with reversed bounds exited with 1

- **Found by** a model tester of the commands.
- **Symptom.** `account statement --first-height 9 --last-height 3` exited with 1 instead of 2, and so did a `--start` after `--end`.
- **Cause.** Only the node compared the bounds.
- **Fix.** The command compares them before it opens a client. That costs nothing.
- **Test.** `TestQueryCommands`.
