# A consumer under timeout outlived the feed

- **Found by** a model tester of these fixes.
- **Symptom.** With `--exec 'timeout 60 ...'`, a page was booked twice after SIGKILL and after SIGTERM.
- **Cause.** `timeout` starts its own process group, and [the first fix](feed-consumer-outlives-feed.md) killed only one.
- **Fix.** The consumer leads a session, and the watchdog signals each of its groups. A watchdog inside the session was rejected: it would be orphaned, and stay a zombie where the feed is process 1. A program that calls `setsid` still escapes.
- **Test.** `TestFeedRestartsBookEveryEntryOnce`.
