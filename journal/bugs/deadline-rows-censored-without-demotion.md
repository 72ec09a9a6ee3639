# A proposer that omitted rows with a deadline was never demoted

- **Found by** a model tester of the settlement functions, on real processes.
- **Symptom.** A proposer of empty blocks kept its turns while a firm sent rows with `--queue --deadline 8h`: 22 blocks omitted every row.
- **Cause.** Any open deadline exempted a bundle, which dates from when only rare actions had one. Such a bundle also used up its firm's one offer, and so hid later plain rows.
- **Fix.** In round 0 a block owes a bundle unless its deadline is within the clock drift and two intervals of the block's time or the voter's clock. A pass skips the bundles that the round's proposer may defer.
  The same run now has one empty block, and no row takes over 1.5 s.
- **What remains.** A block of a later round owes no bundle with a deadline, because an honest proposer [may defer them all](fast-clock-deadline-stops-payments.md) there.
  That and the near deadlines are the known issue `censor-omits-deferrable-deadline` (`TestCensorOfABundleWithANearDeadlineIsReported`). A voter cannot know the proposer's clock within the drift, so a censor can send exactly an honest block.
- **Cost.** Overdue bundles with deadlines now cause offers, like all others.
- **Tests.** `TestBlockOwesOnlyADeadlineThatNoHonestProposerDefers`, `TestDeferrableBundleHidesNoLaterOne`. `TestBlockOfALaterRoundOwesNoDeadline` guards the exemption.
