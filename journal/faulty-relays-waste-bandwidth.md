# Faulty relays waste bandwidth, and a parent can refuse an honest child

**Found by** a model's [review of the data path](data-path-review.md#not-repaired). **Open.** Tests, expected to fail, now confirm each part. No fix was built.

| Symptom | Fix considered | Why not | Test |
|---|---|---|---|
| A peer pulls one batch again and again, up to the shared budget | A limit on copies | An answer can be lost with its link any number of times in a long round. A third of the validators could still each pull every batch | `TestPeerCannotPullTheSameBatchWithoutEnd` |
| False roots make an entry node send up to 24 copies | Accept only roots that the round trips explain | A node knows only its own round trips, and an honest validator that avoids its parents is a root too | `TestFalseRootIsDropped` |
| A root that adds invalid batches is not avoided | Avoid the sender of an invalid signature | An honest root relays a slice's batches unverified, so a faulty proposer could have every honest root avoided | `TestRootThatRelaysInvalidBatchesIsAvoided` |
| With sites of very unequal size, a parent has more than 32 honest claimants. The others pull until they avoid it | Tell a refused child | The roles message has no field for it, and older nodes drop a longer one | `TestEveryHonestChildIsAcceptedAtSitesOfUnequalSize` |
