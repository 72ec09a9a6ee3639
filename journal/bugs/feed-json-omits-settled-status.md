# Settled entries had no status in JSON

- **Found by** a model tester of the desk's commands.
- **Symptom.** A consumer of `feed --json --unbooked` that booked entries with the status `settled`, as documented, booked nothing.
- **Cause.** The member was omitted for that status.
- **Fix.** With `--unbooked` or `--details`, every entry of a feed or statement has it. The output without them is unchanged, because a resumed file is compared line by line.
- **Test.** `TestFeedRestartsBookEveryEntryOnce`.
