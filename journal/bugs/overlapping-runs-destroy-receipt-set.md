# Two overlapping runs destroyed a receipt set

**Found by** a model tester of the SDK and payment files.

**Symptom.** Of 15 sets that two runs wrote at once, 4 were invalid and 3 lacked receipts.

**Cause.** The set was read, merged and replaced without a lock, through one temporary name. A corrupt set, or one of another chain, was noticed only after the payment.

**Fix.** A lock on `SET.lock` covers the read and the rename, and each write has its own temporary file. The whole set is decoded, and its chain compared, before anything is sent.

**Cost.** An existing set is read twice in a run.

**Test.** `TestOverlappingRunsKeepEveryReceiptOfASet`.
