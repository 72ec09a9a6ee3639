# The consumer of a feed outlived it

- **Found by** a model tester of the desk's commands.
- **Symptom.** After SIGKILL, or SIGTERM with a pipeline, the old consumer and that of the restarted feed both booked a page.
- **Cause.** Only the shell was signalled, and nothing ended it after a crash.
- **Fix.** The consumer runs in its own process group. Its leader is a shell that reads a pipe from the feed, and kills the group when that ends without an acknowledgement. A parent-death signal was rejected: it reaches only the direct child, and only on Linux. A commit that a database server has already received can still land after the kill, so the guide tells a consumer to skip entries below its stored cursor.
- **Cost.** One more process for each page. The consumer cannot read the terminal.
- **Test.** `TestFeedRestartsBookEveryEntryOnce`.
