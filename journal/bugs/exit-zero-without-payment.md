# Commands exited with 0 although no money moved

- **Found by** a model tester of the desk's commands.
- **Symptom.** `zuvaro verify RECEIPT && release-goods` accepted a failed payment, and so did `transfer get`. A proven double payment gave 0 too.
- **Cause.** The exit status depended only on the verdict.
- **Fix.** One receipt or lookup gives 3 if it is open and 4 if it has failed, and a double payment 5, in both verifiers. An action that took effect gives 0. The audit of a directory or set gives 3 or 4 only if no receipt has settled or taken effect, because a day's receipts rightly include failures. The first fix left audits out, and the case was rerun without that assertion; a model reviewer of the tests found this. `Verdict.GetExitCode` still says whether the files prove anything.
- **Cost.** A script that expects 0 for a failure must change.
- **Test.** `TestVerifyAccountsForEveryFileAndLeg`, `TestAuditWithoutASettledReceiptDoesNotExitWithZero`, `TestRowThatWaitedIsAuditedAndExportedByItsEnd`, and the differential test of the verifiers.
