# A later key in `--set` ended release 0.4.0

- **Found by** a model tester of this round's fixes.
- **Symptom.** With `--previous-binary` and `--set archive.writer`, the node exited before the stop for protocol 4.
- **Cause.** Only `config.toml` was filtered by the keys of 0.4.0.
- **Fix.** The overrides pass the same filter.
- **Test.** `TestPreviousReleaseGetsAConfigWithoutLaterKeys`.
