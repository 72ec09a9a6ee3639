# A keep-alive that was unanswered for 1 s closed its link

- **Found by** a model, in [the work that did not ship](../refused-work.md).
- **Symptom.** None was observed; it was found by reading.
- **Cause.** With `TCP_USER_TIMEOUT`, Linux closes a connection one keep-alive interval after its first unanswered probe, and that interval was 1 s.
- **Fix.** The interval is the dead link timeout, 4 s, as for a link in use.
- **Cost.** An idle link to a vanished peer closes 3 s later.
- **Test.** `TestKeepAliveHasTheDeadLinkTimeoutForItsAnswer` reads the socket option.
