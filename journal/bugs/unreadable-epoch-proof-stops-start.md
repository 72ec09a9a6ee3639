# A bad sector under an epoch proof stopped every start

- **Found by** a model tester of the storage tools.
- **Symptom.** With `EIO` on one `epochs/*.proof`, the node exited until an operator deleted the file.
- **Cause.** `readEpochProof` returned the error as it was, and only `ErrDamaged` leads to a new fetch.
- **Fix.** `EIO` matches `ErrDamaged`, as in the block log. The file is only ever replaced by a verified proof. No cost.
- **Test.** `TestUnreadableEpochProofIsReportedAndReplaced`.
