# Oversized bundles delayed a quiet firm

- **Found by** a model tester of [the fix that caused it](short-interval-starves-large-bundle.md), on real processes. No release has it.
- **Symptom.** With 200 ms blocks of 255 signatures and three firms with a backlog, a quiet firm's p99 was 6.1 and 7.9 s instead of 0.25 s. With 1 s blocks it was 2.7 and 3.6 s instead of 1.0.
- **Cause.** The oversized bundles went first, and counted against the paced cap, so no small bundle fitted after them.
- **Fix.** A block takes only one of them first, that which has waited longest. It does not count against the cap for the bundles within a firm's equal share. The p99 is again 0.25 and 1.0 s, in one run each, and the busy firms settle 526 and 168 rows a second.
- **Test.** `TestOversizedBundlesLeaveAQuietFirmItsShare`.
