# One stalled S3 response stopped archiving, pruning and repair

**Found by** a model tester of the operator's tools, on real processes.

**Symptom.** A server sent the headers of one CompleteMultipartUpload response and no body. After 200 s the chain was at height 1,037, the archive at 30, and no failure was counted.

**Cause.** The HTTP transport bounds only the wait for headers. A write had a limit of six hours, and a listing none.

**Fix.** Every S3 request fails after a minute in which it neither sends nor receives a byte. The archiver counts that and retries. A slow transfer goes on.

**Second fix.** A server that kept sending single bytes still held a write for six hours, and a listing for ever. The body of a response now has 15 minutes,
and a listing with all its pages an hour. Reads of objects already had a minute each.

**Limit.** A server that receives an upload very slowly holds it for up to six hours, because a slow link looks the same.

**Tests.** `TestS3CallWhoseBodyStallsFailsInBoundedTime`, `TestSlowS3UploadThatMakesProgressSucceeds`, `TestS3CallThatReceivesSingleBytesFailsInBoundedTime`,
`TestS3ListingWithoutALastPageFailsInBoundedTime`.
