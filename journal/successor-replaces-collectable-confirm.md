# The next commit replaced a confirm certificate that existed

**Found by** the checker of `scenario client-faults --validators 12 --rate 15000` on a busy machine. It failed `valid_receipts` for one of 2.6 million acknowledged rows.

**Symptom.** A repeat of a row of height 74, sent 134 heights later, got a receipt with the commit of height 75 within 0.5 s. It was valid, and its outcome was right.
But other receipts had that height's confirm certificate, and a verifier of 0.3.0 refuses this form.

**Cause**, found by reading; the run's logs do not show it. The wait for a certificate ended 10 s after the next commit, whether or not the node had looked for it.
So the first reader of such a height got the next commit without waiting for the answer to its request, and a concurrent one even before the store had been read.

**Fix.** The wait also lasts until 2 s after the store was found to lack the certificate and it was requested. The checker is unchanged.

**Cost.** The first read of a height whose certificate is really lost always takes 2 s; it had done so only after a restart.

**Test.** `TestNextCommitDoesNotStandInBeforeTheFirstRequestsAreUnanswered`.
