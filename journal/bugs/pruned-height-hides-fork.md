# A forged receipt of a pruned height got "No evidence"

**Found by.** A model tester of accountability.

**How it showed.** A node that had pruned height 5 gave a forged receipt of that height the answer of a genuine one, and raised no alarm.

**Cause.** The evidence service read only the local block store, and skipped the comparison, that of the cutoffs included, after any read
error.

**Fix.** The cutoffs are always compared, and the commit is read from the archive if the store lacks it. If that fails too, the call fails
with `NODE_BEHIND`. Votes of pruned heights are compared with the archived certificates in the same way.

**Cost.** A call can wait for the archive. The votes of one call may have 64 pruned heights.

**Test.** `TestForgedCommitOfAPrunedHeightIsComparedWithTheArchiveOrRefused`.
