# Pruning deleted a confirm certificate that the archive lacked

**Found by** a model tester of the history.

**Symptom.** A node archived a height without its confirm certificate while it had no peer, collected the certificate later, and lost it by pruning.
Its feed stopped there.

**Cause.** A valid segment was never written again, and the check before pruning did not compare it with the log.

**Fix.** That check now rewrites a segment that lacks a certificate of the log. Where no certificate exists, the receipt holds the next height's
commit.

**Cost.** A second upload of such a segment.

**Tests.** `TestPruningFirstArchivesAConfirmThatWasCollectedLater`.
