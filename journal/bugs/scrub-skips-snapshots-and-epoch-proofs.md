# The scrubber reads neither local snapshots nor epoch proofs

- **Found by** a model review of the storage code.
- **Symptom.** A changed byte in a file of `snapshots/` or `epochs/` is not reported until something else reads that file.
- **Cause.** `runScrubber` checks only the heights of the block log.
- **Fix.** Each pass reads every epoch proof, and rewrites a damaged one from the light client. It loads each snapshot that the previous pass has seen too,
  and saves the current state if one is unusable. An unreadable snapshot is not removed for that.
- **Cost.** A snapshot has no checksum, so its check holds a second state in memory. Only a stopped or very slow chain keeps a snapshot for two passes.
- **Test.** `TestScrubberFindsDamagedSnapshotsAndEpochProofs`.
