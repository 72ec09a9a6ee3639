# Participation data of a backfilled block named an honest validator

**Found by.** A model tester of accountability.

**How it showed.** A node that had installed a faulty quorum's snapshot backfilled a block whose participation bitmap had an extra bit.
Shown the real commit of that height, it listed a case against the validator of that bit.

**Cause.** The store returns the next block's participation data as a height's confirm certificate. Backfill executes no block, so nobody
had verified it.

**Fix.** Backfill verifies the participation data when it stores the second of the two heights, and refuses a false one with the alarm for a
foreign context. That also protects receipts and the archive. A comparison with a submitted proof verifies the node's own certificates,
because an earlier release may have stored false ones. The check before the pool, of
[catch-up-block-convicts-honest-validator](catch-up-block-convicts-honest-validator.md), is the second defense.

**Cost.** At most one more signature check for each backfilled height; none if the served confirm certificate is the participation data.

**Test.** `TestBackfillStoresNoHeightWhoseConfirmWouldBeFalseParticipationData`.
