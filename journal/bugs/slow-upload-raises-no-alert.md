# A slow upload raised no alert for up to six hours

- **Found by** reading, from the limits of [two earlier](stalled-s3-response-stops-archiving.md) [fixes](silent-archive-never-alerts.md).
- **Symptom.** While a service took a segment very slowly, the writer counted no failure and reported no stall.
- **Cause.** It looked for a stall only between its tasks.
- **Fix.** A second goroutine looks each minute, and reports an archive that lacks two segments and has not grown for 10 minutes. The upload goes on, because a slow link looks the same and a retry would start again.
- **Test.** `TestUploadThatLastsForHoursIsReportedAsAStall`.
