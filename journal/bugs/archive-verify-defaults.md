# `archive verify` passed a rollback, and failed on an interrupted read

- **Rollback.** An older copy has the bytes that the archive once had, so only an outside height or time exposes it. The default is now a maximum age
  of an hour plus two segments. [The earlier objection](pruned-history-rots-unnoticed.md) was that this calls a backup invalid; it gets the verdict `stale`,
  which says that it is intact. Requiring a flag was the other option: it breaks every script, also those that check a current archive.
  A rollback within the maximum age still needs `--to-height`.
- **S3.** The client library repeats a request only up to its response headers, and accepts a whole object as the answer to a range request.
  One cut body ended the run, and a server that ignores `Range` made an intact archive `invalid`. A read now resumes at its last whole chunk,
  compares `Content-Range` with its offset, and without that header skips to the offset. Such a server sends the start of a segment again for each frame.
- **Tests.** `TestArchiveVerifyByDefaultRefusesAnArchiveThatEndsAnHourAndTwoSegmentsAgo`, `TestS3ReadGivesTheRequestedBytesOrAStorageError`.
