# A full block excused every omission

- **Found by** reading the [rule for voters and proposers](../censorship.md#one-rule-for-voters-and-proposers).
- **Symptom.** A faulty proposer filled `max_block_work` with new batches, omitted an offered bundle, and got no complaint.
- **Cause.** An honest proposer could have streamed a full block before the offer arrived, so voters had to excuse that.
- **Fix.** From protocol 5 on, an honest proposer keeps a reserve for each firm's payments and for its admin actions, and voters compute the same space. A bundle within its reserve always fits. A share counts as at least its reserve,
  so a bundle that did not fit never fits later, and a voter cannot owe it. It is no rule of validity.
- **Rejected, by reasoning.** Releasing a reserve once its share has a bundle: a small bundle would free space that the proposer had already found lacking, and an honest block would be reported.
- **Cost.** Firms with nothing in a block keep their reserves. With 40 firms and the default limit, one firm can use 1,038,208 of 1,200,000. The reserves take at most a quarter, and leave space for the largest bundle.
- **Test.** `TestCensorThatFillsMaxBlockWorkIsReported`, `TestFullBlockOfAnHonestProposerHasSpaceForTheFirstBundleOfEachFirm`.
