# A request for receipts timed out while others succeeded

- **Found by** `TestRerunFinishesIfItsReceiptsTakeLongerThanTheTimeout`, once under the race detector. Twelve runs on crowded cores did not repeat it, so that this was its cause is from reading.
- **Symptom.** One row of a rerun ended as `unknown`.
- **Cause.** Only a success before a request had its slot restarted its timeout. The client verifies one response at a time, so a request can also wait behind others while it has one.
- **Fix.** The retries get a timeout from the latest success during the first pass.
- **Cost.** A row that no node proves can take twice the timeout to end as `unknown`.
- **Test.** `TestRequestThatOthersOvertakeUntilItsTimeoutIsRepeated` gives the same error without the fix.
