# A pruned node was ready while its archive did not answer

- **Found by** the model that fixed [readiness with missing segments](ready-with-missing-segments.md); then reproduced on real processes.
- **Symptom.** Every request to the archive failed, from the node's start or later. `/readyz` and `zuvaro status` passed, so rolling maintenance could go on to the last copy of a height.
- **Cause.** A pruned height counted as held until the archive showed that it was missing. A disk that has failed for good never shows that, and a failed listing was not retried.
- **Fix.** Pruned heights are *unchecked* from the start, and from a failed read after which no other object is readable, until a listing succeeds.
  They fail `/readyz` and `zuvaro status`, and peers are told that the node lacks history.
- **Rejected.** Counting them as lost: after 30 s the node would blame its peers, and accept links from former validators.
- **Cost.** An outage of the archive stops the rolling maintenance of pruning nodes, until a retry at most a minute after its end.
  Voting, admission, reads, `/servingz` and `/livez` do not depend on it.
- **Limit.** A running node notices an outage only when a request fails, and [makes one each minute](writer-is-ready-without-its-archive.md); a silent archive takes three and a half minutes.
- **Tests.** `TestPrunedHeightsAreUncheckedUntilTheArchiveAnswers`, `TestFailedListingIsRetriedAndDoesNotStopArchiving`, `TestPrunedNodeServesButIsNotReadyUntilItsArchiveAnswers`.
