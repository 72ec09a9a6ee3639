# A follower's feed stopped at a height that the validators had pruned

**Found by** a model tester of queries, on real processes.

**Symptom.** A follower was killed between an epoch's last block and its confirm certificate. Once the validators had pruned that height, the
follower's feed stopped there with `NODE_BEHIND`, although their archives held the certificate.

**Cause.** The follower asked only when a reader needed the certificate, and validators answered only from their logs.

**Fix.** The follower [asks at once](confirm-never-collected.md). A node answers a request for a pruned height from its archive, in the background,
with at most 8 such reads at a time and within the peer's existing budget.

**Test.** `TestConfirmCertificateOfAPrunedHeightIsServedFromTheArchive`.
