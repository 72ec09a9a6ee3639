# Catch-up accepted a block with padded results

- **Found by** a model tester of consensus, from reading.
- **Symptom.** A faulty source could pad a valid block, which earned it time and shrank the download window. It was not run on real processes.
- **Cause.** Catch-up executes each block, so it did not read the results.
- **Fix.** Results of over 4 KiB that do not decode for the block are invalid data.
- **Second fix.** A block with many actions left room for false effects, which decode. After it has executed a block, the node compares the size of the served results with its own, and avoids
  a source that added over 4 KiB for 30 s, as for any invalid data. It keeps the block, which is certified. No slowdown was measured before or after.
- **Not chosen.** A comparison with the results root before execution: a source can omit the confirm certificate and forge that root.
- **Failed attempt.** Checking all results hid the certified blocks of a fork from two tests of the evidence layer.
- **Cost.** One more decoding for each such block, off the loop, and one read of its commit.
- **Tests.** `TestCatchUpRefusesABlockWithPaddedResults`, `TestCatchUpAvoidsASourceThatPadsResultsWithFalseEffects`, `TestCatchUpKeepsASourceOfLargeAuthenticResults`.
