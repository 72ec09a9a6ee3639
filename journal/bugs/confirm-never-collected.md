# An acknowledged transfer lost its receipt after a power loss and key rotations

**Found by** a model tester of consensus, on real processes.

**Symptom.** All nodes lost power 0.2 s after an acknowledgement. Two of four validators later rotated their keys. From then on `transfer get`,
a rerun of the file and the feed failed on every node, with "the confirm certificate of height 2 is not reached yet".

**Cause.** A confirm certificate is not synced before the next lock. After the restart each node entered the next height before its fence was
complete, so it signed no confirm. Only a reader's request collected the certificate again, and by then a quorum of its keys was gone.

**Fix.** `confirmRepair` scans the log of every node for heights without a certificate, requests each with a backoff, and syncs it. Requests also go
to the current validators, which may hold a certificate that they cannot sign. The signer's checks of the branch are unchanged.

**Not chosen.** A sync before each acknowledgement adds a third sync to every height, and does not help after a crash before the confirms.

**Cost.** One read of an index entry for each stored height after a start, at up to 16,384 heights a second, in the background.

**Tests.** `TestConfirmCertificateLostInAPowerLossIsCollectedWithoutAReader`, `TestOldGapIsRequestedWithBackoffUntilItCloses`.
