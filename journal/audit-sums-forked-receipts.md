# The commands summed the receipts of a fork as settled

- **Found by** a model, from reading.
- **Cause.** Only the page subtracted them from the report.
- **Fix.** Both reports count them as `disputed`, and the page shows the report. In a set, that concerns only the blocks whose proof has a conflicting certificate.
- **Also.** A receipt set without a receipt was `valid`, and `--receipt-set` refused an empty file.
- **Tests.** `TestSetsAreComparedLikeSingleReceipts`, the audit vectors, `TestEmptySetProvesNothing`, `TestReceiptSetVerifiesAndExportsEachRow`.
