# The next commit replaced a confirm certificate that existed

**Found by** the checker of `scenario client-faults --validators 12 --rate 15000` on a busy machine. It failed `valid_receipts` for one of 2.6 million acknowledged rows.

**Symptom.** A repeat of a row of height 74, sent 134 heights later, got a receipt with the commit of height 75 within 0.5 s. It was valid, and its outcome was right.
But other receipts had that height's confirm certificate, and a verifier of 0.3.0 refuses this form.

**Cause.** The wait for a certificate could end before the node had looked for it, in two ways:

1. It ended 10 s after the next commit, even if no reader had asked by then.
2. It began at a reader's first call, also on a wiped node that had not backfilled the block, and so could neither read nor request the certificate.

**Failed attempt.** Reading the code gave only the first cause. With that fixed, the same run failed again in the same way. Two runs with added log lines then showed
the second: in each of the five replacements that were examined, the store held the certificate.

**Fix.** The wait lasts until 2 s after a reader first had the block, and the store is read once more before the next commit is given. The checker is unchanged.

**Cost.** The first read of a height whose certificate is really lost always takes 2 s; it had done so only after a restart.

**Tests.** `TestNextCommitDoesNotStandInBeforeTheFirstRequestsAreUnanswered`, `TestTimeWithoutTheBlockDoesNotCountAsAWaitForItsConfirm`.
