# Catch-up accepted a block with padded results

- **Found by** a model tester of consensus, from reading.
- **Symptom.** A faulty source could pad a valid block, which earned it time and shrank the download window. It was not run on real processes.
- **Cause.** Catch-up executes each block, so it did not read the results.
- **Fix.** Results of over 4 KiB that do not decode for the block are invalid data. A block with many actions still leaves room for false effects.
- **Failed attempt.** Checking all results hid the certified blocks of a fork from two tests of the evidence layer.
- **Cost.** One more decoding for each such block, off the loop.
- **Test.** `TestCatchUpRefusesABlockWithPaddedResults`.
