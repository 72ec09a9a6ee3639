# The cursor file overrode --cursor

- **Found by** a model tester of the desk's commands.
- **Symptom.** After a crash, the documented restart with the stored cursor delivered the page again.
- **Cause.** Loading the file overwrote the flag.
- **Fix.** The feed starts at `--cursor`. If that would deliver an entry which the file records as delivered, it refuses, because either can be stale. Refusing every difference was rejected: the file also advances over pages without entries, which no consumer sees. Letting the flag always win would replay the history for a service with a fixed first cursor.
- **Cost.** Such a service must drop the flag.
- **Test.** `TestFeedRestartsBookEveryEntryOnce`.
