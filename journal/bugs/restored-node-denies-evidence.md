# A node listed only the evidence of the blocks that it had executed

**Found by.** A model tester of the storage tools, for a restore. For a state sync it was a documented limit.

**How it showed.** After `archive restore`, a node with every block answered "No evidence." for a committed case that was more than 256
heights old.

**Cause.** The committed log did not record which heights it covers, and a start searched only the last 256.

**Fix.** A small log keeps the covered heights and those that have a record. A background scan reads the evidence of every stored or
archived height outside them. Until it has, `ListEvidence` gives `missing_height_count`, the SDK asks other firms or returns
`ErrIncompleteEvidence`, and an export of an unknown case fails with `NODE_BEHIND`.

**Cost.** The first start after the upgrade reads every stored header once, in the background; a pruning node also [reads its archive](pruned-node-denies-evidence.md). A
node that is backfilling gives no complete list.

**Test.** `TestCommittedEvidenceIsReadAgainFromTheBlocksAndTheArchive`, `TestListAfterAStateSyncIsIncompleteUntilBackfillAddsTheOlderCases`.

**Limits and other attempts.** A first version kept only the number of records. Any damage then meant a scan of the whole archive.
