# A firm's backlog starves its own groups

- **Found by** a model, as a lead; a test of the mempool reproduced it for one block.
- **Symptom.** A full block takes 52 later batches of a firm, and omits its older batch with two attestations. Nothing bounds how often that repeats.
- **Cause.** Since [the fix of padded shares](padded-share-censors-firm.md), a proposer takes a firm's batches with the fewest attestations first.
- **Fix.** A proposer takes a firm's oldest batch while the attestations that voters do not count stay within a sixteenth of what they count, and always once the firm has an equal share.
  So each block takes the oldest batch of each firm that it serves. Beyond an equal share, the firms are ordered by their whole cost.
- **Rejected**, by reasoning. Arrival order from a third of a share on helps no group in a small block, and a block that is under a third full owes the whole share.
- **Cost.** A proposer that starts late, while every firm has a backlog with mixed attestations, must fill up to a sixteenth more, and a batch for each firm, to be accepted.
  Within its share, a firm's batches with many attestations still advance more slowly than its others.
- **Tests.** `TestGroupIsNotStarvedByLaterBatchesOfItsFirm` and `TestGroupsShareABlockOfAnySizeWithLaterBatchesOfTheirFirm` failed before the fix.
