# Faulty relays waste bandwidth, and a parent can refuse an honest child

**Found by** a model's [review of the data path](../data-path-review.md#not-repaired).

| Symptom | Fix | Test |
|---|---|---|
| A peer pulled one batch again and again, up to the shared budget | It gets 3 copies of a batch or part, and then one every 2 s, because an answer can be lost any number of times | `TestPeerCannotPullTheSameBatchWithoutEnd` |
| A root that added invalid batches was not avoided, because an honest root relays a slice's batches unverified | In protocol 3 those have a record of their own, and go further only if a slice names them. A root that sends an invalid batch in the other record is avoided | `TestRootThatRelaysInvalidBatchesIsAvoided`, `TestRootThatRelaysTheInvalidBatchOfASliceIsNotAvoided` |
| With sites of very unequal size, a parent had more than 32 honest claimants. The others pulled until they avoided it | It tells them in a new message, which 0.3.0 ignores. They take the next parent for 5 minutes | `TestEveryHonestChildIsAcceptedAtSitesOfUnequalSize` |

**Cost.** 16 bytes for each peer that has pulled a batch. After three lost answers, a pull from the same peer waits up to 2 s.

## Still open

False roots make an entry node send up to 24 copies (`TestFalseRootIsDropped`, expected to fail). Accepting only two roots whose round trips are within 12 ms of each other passed that
test, but dropped a true root on the regional network, where three sites are equally far. A node knows only its own round trips, and an honest validator that avoids its parents is a root too.

Dropping them would not end the waste. Each faulty validator can pull each batch, and looks like an honest one with a faulty parent. A relay below a root cannot be blamed for an invalid batch, since it verifies nothing.

**Attempt.** A validator avoided any parent that still sent invalid batches 2 s after its first. Of 200 simulated validators, the faulty relay's 8 children left it, but 63 others
avoided 8 honest relays, which had passed the same batches on. It is not in the product. Signed bundles of a root would separate the two, at a signature check for each hop, and were not built.
