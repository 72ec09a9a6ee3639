# A rerun of rows from many blocks never finished

**Found by** a model tester of payment files, on real processes.

**Symptom.** Of 16,000 rows that were paid in about as many blocks, 730 got their outcome in each rerun.

**Cause.** Sixteen requests of 1,024 blocks each took turns to verify them, all timed out, and each discarded its work.

**Fix.** A request has at most 32 blocks. A repeat's timeout starts again while the requests ahead of it succeed, so no size of file fails in every run.
The same rerun, over 12,986 blocks, took 28 s on a busy machine.

**Tests.** `TestRerunOverManyBlocksAsksForFewBlocksAtOnce`, `TestRerunFinishesIfItsReceiptsTakeLongerThanTheTimeout`.
