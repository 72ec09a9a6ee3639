# A paid row was answered as a rejected duplicate

**Found by** a model tester of the JSON API, on real processes.

**Symptom.** A second batch of a paid row, sent again to a node without the index, got `duplicate_reference` with no position.

**Cause.** The first use had left the window. The node did not find it, or could not read its block, and reported the leaf's status.

**Fix.** `SubmitBatch` fails with `HISTORY_UNAVAILABLE` unless it has compared each duplicate with its first use, or its index shows that there is none.
Such a row, the 65th lookalike, has the status `too_many_lookalikes`.

**Cost.** The caller asks another node.

**Tests.** `TestPaidRowNeverReadsAsARejectedDuplicate`, `TestRowWithTooManyLookalikesIsNoDuplicate`.
