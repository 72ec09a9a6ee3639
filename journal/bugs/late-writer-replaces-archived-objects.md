# A second writer could replace a segment, and shorten the manifest

- **Found by** a model review of the documented limits.
- **Symptom.** A late writer lowered `last_height` and unlisted snapshots. If the S3 service ignored `If-None-Match`, it also replaced a segment that another node had pruned, with heights that nobody had verified.
- **Cause.** The manifest was read and then replaced without a condition. A creation relied on the header alone, and so did not authenticate the log's entries.
- **Fix.** The manifest is written by compare-and-swap: under the directory's lock, or with `If-Match`. For S3, the node also checks each condition itself, just before the request that completes the upload.
  It authenticates every height before it uploads it, so a write that still slips through stores the same certified blocks. `archive repair` merges again if the writer was faster.
  If a service refuses the header although the condition holds, the node writes without it.
- **Missed at first.** The losing writer backed off for up to a minute, and a model tester saw one unready for 70 s after a wipe. A changed manifest now delays it by a second (`TestWriterThatKeepsLosingToAnotherDoesNotBackOff`).
- **Cost.** One more request for each object and two for the manifest. The read-back of a segment from the log compares its SHA-256, so each height is still authenticated once.
- **Limit.** On a service that ignores both headers, two writes within one round trip both succeed. A segment then differs in more than its certificates only if the writers are on two branches of a fork.
- **Test.** `TestLateWriterDoesNotShortenTheManifest`, `TestServiceThatIgnoresIfNoneMatchKeepsAnExistingObject`, `TestWriterUploadsNoHeightThatDoesNotVerify`, `TestSwapReplacesOnlyTheExpectedContent`; on SeaweedFS, `TestS3SwapReplacesOnlyTheExpectedContent`.
