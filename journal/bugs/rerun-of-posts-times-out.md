# A rerun of many group posts timed out on a healthy chain

**Found by** a model tester of the SDK's fixes, on real processes.

**Symptom.** Over a round trip of 150 ms, a client repeated 2,500 posts of settled groups and 100 transfers. In two runs, 774 and 178 posts were
`unknown` after 180 s, and the transfers waited as long. Nothing was paid twice.

**Cause.** A job looks up the state of each posted group in sequence. All lookups shared the job's deadline, and no entry finished before the last lookup.

**Fix.** Entries that need no lookup finish first, and each other entry finishes after its own lookups. The timeout starts again after the receipts, and
after each entry whose lookup succeeds. Silent nodes cost one timeout for all remaining entries. The protocol lookup for `IsRepeat` had the same expired deadline, and shares the new one.

| Real processes, one run each | Before | After |
|---|---|---|
| 2,500 posts, default `Timeout` | Transfers 112 s; all posts in 158 s | Transfers 0.6 s; all posts in 157 s |
| 1,000 posts, `Timeout` of 20 s | Transfers 20 s; 785 posts `unknown` | Transfers 0.4 s; all posts in 81 s |

**Cost.** A rerun can last longer than `Timeout`. The lookups of a job stay sequential, one round trip each, so the load on nodes is unchanged.

**Tests.** `TestRerunFinishesIfItsGroupLookupsTakeLongerThanTheTimeout` and `TestRepeatedTransferDoesNotWaitForAGroupLookup` fail without the fix.
`TestUnansweredGroupLookupsShareOneTimeout` checks the bound.
