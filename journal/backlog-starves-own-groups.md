# A firm's backlog starves its own groups

- **Found by** a model, as a lead; a test of the mempool reproduced it for one block.
- **Symptom.** A full block takes 52 later batches of a firm, and omits its older batch with two attestations. Nothing bounds how often that repeats.
- **Cause.** Since [the fix of padded shares](padded-share-censors-firm.md), a proposer takes a firm's batches with the fewest attestations first.
- **Open** as `backlog-starves-own-groups`. No fix was attempted. One to try: once a firm has the part of its share that a full block owes it, take its batches in order of arrival.
- **Test.** `TestGroupIsNotStarvedByLaterBatchesOfItsFirm`, expected to fail.
