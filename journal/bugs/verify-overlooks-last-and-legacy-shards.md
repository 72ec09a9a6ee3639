# `archive verify` passed without a log's last shards, and with forged legacy ones

- **Found by** a model review of the promises that 0.5.0 had narrowed.
- **Symptom.** The verdict was `valid` after the last shards of a reference log, or all of them, were deleted. A log from before protocol 4 passed if its shards only linked to each other.
- **Cause.** Nothing recorded how many shards an archive has, and a writer may lag. No state commits to a legacy log.
- **Fix.** From protocol 5 on, each write of the manifest lists the shard counts, which the verification and the repair require. A writer that does not index the firm reports the loss, and lowers the count.
  A verification from the genesis derives the legacy logs from the blocks, and compares each shard's digest.
- **Not taken.** A separate list could be lost unnoticed too, and release 0.5.0 takes a manifest with a new member for damage. Requiring every shard that the blocks seal would refuse a writer that is still fetching its index.
- **Cost.** The heights before protocol 4 are read and authenticated twice. Like a segment, a shard is required only once the manifest lists it, which is up to one segment later.
- **Test.** `TestVerifyFindsThatTheLastShardsAreLost`, `TestVerifyComparesTheLegacyShardsWithTheBlocks`. `TestVerifyComparesTheShardsWithTheBlocks` now refuses the missing last shard that it had accepted.
