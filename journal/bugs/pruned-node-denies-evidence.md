# A pruning node denies committed evidence

- **Found by** a model tester of the core.
- **Symptom.** The node lists no case and `missing_height_count` 0 for a committed, expired offense, after a wipe on 0.3.0 and an upgrade, or after `archive restore` and a power loss.
- **Cause.** `coverPrunedHeights` in `committed_log.go` counted pruned heights as examined if the coverage log was empty.
- **Fix.** Only a height that was read counts. After an upgrade, a pruning node therefore reads its archive once, and its list is incomplete until then.
- **Test.** `TestPrunedHeightsWithoutCoverageAreMissingUntilTheArchiveIsRead`.
