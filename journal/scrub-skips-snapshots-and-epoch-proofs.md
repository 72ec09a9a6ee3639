# The scrubber reads neither local snapshots nor epoch proofs

- **Found by** a model review of the storage code.
- **Symptom.** A changed byte in a file of `snapshots/` or `epochs/` is not reported until something else reads that file.
- **Cause.** `runScrubber` checks only the heights of the block log.
- **Fix.** None was tried; the bug is open as `scrub-skips-snapshots-and-epoch-proofs`. A snapshot has no checksum, so its check must load the state.
- **Test.** `TestScrubberFindsDamagedSnapshotsAndEpochProofs`, which is expected to fail.
