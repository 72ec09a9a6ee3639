# `feed --follow` exited when its node returned from a long outage

**Found by** a model tester of the queries, on real processes.

**Symptom.** Exit status 1 with `history_unavailable`, while the follower backfilled the gap below its snapshot.

**Cause.** The command retried only timeouts.

**Fix.** It also retries missing history, and after its first page any refusal, since a wiped node may not know the key yet.

**Cost.** With `--follow`, history that is gone for good, or a key that is revoked later, prints "Still trying" each second instead of ending the command.

**Test.** `TestReadsAtTheEdgeOfWhatIsKnown`.
