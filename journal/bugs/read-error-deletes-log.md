# A read error at start deleted the newest log file

- **Found by** a model tester of the storage tools.
- **Symptom.** Reads of the newest segment failed with `EIO` during one start. Each node deleted the file without a report, and
  the chain committed other blocks at acknowledged heights. One start with `ENFILE` deleted both snapshots.
- **Cause.** The scanner read an unreadable page as zeros, which recovery took for a torn tail. The evidence logs share the scanner.
  The start removed a snapshot after any error.
- **Fix.** A read is tried three times, and then fails the start before anything is written. So does an unreadable candidate or
  index entry that recovery needs. A snapshot is removed only if it was read and is invalid; one that is unreadable or lacks its commit
  is skipped. A locked block that becomes unreadable stays a candidate. A height that a read error marked missing is checked again at the next start and by the scrub.
  A snapshot above the tip is reported as a loss, and drops the signer record.
- **Reviewed and unchanged.** Pruning, the retention of snapshots and statements, and the removal of temporary files depend on no read.
- **Cost.** A bad sector in the newest segment or in the pending or committed evidence log now needs an operator.
- **Rejected.** Continuing in a new file: it drops the signer record, so a transient error on a third of the power would stall the chain.
- **Tests.** `read_error_test.go` in `internal/storage/store` and `internal/network/evidencenet`; `TestFailedStartKeepsIntactSnapshots`.
