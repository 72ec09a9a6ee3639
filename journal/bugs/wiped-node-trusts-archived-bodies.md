# A wiped node counted archived blocks that it had never read

- **Found by** a model review of the documented limits.
- **Symptom.** With a flipped byte in the body of an old segment, a wiped or restored node passed `/readyz`. An operator who follows the runbook then replaces the next disk, which can hold the last intact copy.
- **Cause.** The node [checked only the outline](../firm-archive.md#what-a-wiped-node-checks) of a segment that it did not hold, and a restore checked nothing below its first height.
- **Fix.** The node records the last skipped height before it prunes, and then verifies those segments in full, downwards. Damage starts the usual repair. Until then the newest ones count as unchecked, which fails `/readyz/history`.

| Option | Result |
|---|---|
| Verify before the skip | Not built. Backfill takes 20 s without a pruned height for an outage, and then stores the whole history |
| Be ready only after every segment | Not built. A year of history at 15,000 transfers a second is 19 TB, so each replaced disk would block maintenance for weeks |
| **Be ready after one retention, at least 100,000 heights; read the rest at the scrub's rate** | Chosen. The former disk verified each older segment when it pruned it, so its loss took no copy of those |

- **Missed at first.** The verification ran only between the archiver's other work, so a writer with a lasting backlog never became ready. `TestRunbookReplaceEveryDiskUnderLoad` showed that. Both now get equal time.
- **On real processes,** with SeaweedFS, two writers, a rotated key and a flipped bit in a segment of 19 MB: the wiped node was ready after 27 s, once a writer had repaired it. Before, it was ready after 4 s over the damage. One run each.
- **Cost.** By arithmetic, a wipe reads about as many blocks again as it backfills before it is ready, and the rest of the archive once: 19 TB in 26 days for that year. Voting and payments do not wait.
- **Limit.** If the former disk pruned nothing and the new one does, damage below the awaited heights shows only after the node is ready.
- **Test.** `TestWipedNodeCountsASkippedSegmentOnlyAfterItHasVerifiedTheBodies`, `TestOldSkippedSegmentIsVerifiedAtThePaceOfTheScrub`, `TestRestoredNodeVerifiesTheHeightsThatItHasLeftInTheArchive`.
