# The commands summed the receipts of a fork as settled

- **Found by** a model, from reading.
- **Cause.** Only the page subtracted them from the report.
- **Fix.** Both reports count them as `disputed`, and the page shows the report. In a set, that concerns only the blocks whose proof has a conflicting certificate.
- **Also.** A receipt set without a receipt was `valid`, and `--receipt-set` refused an empty file.
- **Tests.** `TestSetsAreComparedLikeSingleReceipts`, the audit vectors, `TestEmptySetProvesNothing`, `TestReceiptSetVerifiesAndExportsEachRow`.

## A receipt beside evidence against its block

- **Found by** a model reviewer, from reading.
- **Symptom.** `zuvaro verify DIR` and the JavaScript verifier listed the fork of an evidence file, and still summed a receipt of that block as settled.
  Evidence of one vote against a commit certificate gave exit status 0 beside a receipt of another block.
- **Cause.** The statements of an evidence file were compared only with each other.
- **Fix.** Each one that is a commit or confirm certificate is compared with every certificate of the proofs. A conflict makes the receipt `disputed`, and is a fork.
- **Cost.** At most two comparisons for each pair of an evidence file and a distinct certificate, without a signature check.
- **Limit.** As between proofs, a receipt further above the fork stays `settled` if none of its certificates is contradicted. The report lists the fork, and the exit status is 1.
- **Tests.** The last four audit vectors of `addPaymentCases`, in both verifiers. Three failed before the fix. The differential test also draws directories with evidence.
