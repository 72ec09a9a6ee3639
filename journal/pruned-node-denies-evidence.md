# A pruning node denies committed evidence (open)

- **Found by** a model tester of the core.
- **Symptom.** The node lists no case and `missing_height_count` 0 for a committed, expired offense, after a wipe on 0.3.0 and an upgrade, or after `archive restore` and a power loss.
- **Cause.** `coverPrunedHeights` in `committed_log.go` counts pruned heights as examined.
- **Fix.** None was tried yet.
- **Test.** None yet.
