# A node without a free inode raised no alert

- **Found by** a model tester of the operator's tools, on real processes.
- **Symptom.** The node stopped signing with 98% of its bytes free, and no shipped alert rule applied.
- **Cause.** While it waits for space, a node exported only its free and total bytes.
- **Fix.** It also exports `zuvaro_disk_full`, for the critical alert `ZuvaroDiskFull`.
- **Rejected.** Exporting `zuvaro_stalled`: its rules need the present power, which a stopped node does not know.
- **Cost.** Operators have to load the new rule.
- **Test.** `TestFullDiskIsDiagnosedUntilSpaceReturns`.
