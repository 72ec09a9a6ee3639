# `zuvaro-testkit check` reported pruned heights as lost

- **Found by** a model tester of recorded fault runs.
- **Symptom.** On a devnet that prunes, each archived height broke `durability`, so no such run could pass.
- **Cause.** The audit read only the block log.
- **Fix.** It reads a validator's pruned heights from its archive, and verifies them like the others. A height that the archive lacks still counts as lost.
- **Test.** `TestAuditReadsPrunedHeightsFromTheArchive`.
