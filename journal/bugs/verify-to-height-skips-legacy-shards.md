# `archive verify --to-height` passed without the shards from before protocol 4

**Found by** a model tester of storage.

**Symptom.** With a deleted or zeroed legacy shard, the form that the docs recommend said `valid`.

**Cause.** With `--to-height` the command returned after the replay. The legacy shards and the snapshots above the last segment were checked only after that return.

**Fix.** The command walks [one list of objects](../archive-object-list.md). It checks the legacy shards whenever the replay starts before protocol 4, and the snapshots and shards after the last segment whenever it reaches that segment. No form had checked those later shards. The genesis and the accounts file are checked from any start.

**Cost.** Every verification lists `references/`, and fails if it cannot. The accounts file is read twice.

**Test.** `TestScrubVerifyAndRebuildCoverEveryObject` and `TestVerifyToAHeightChecksTheLegacyShards`.
