# Damage ended the fork alarm, and turned a committed case into "No evidence"

**Found by.** It was a documented limit. A model tester of accountability reproduced it.

**How it showed.** One flipped bit in a fork proof ended the alarm. Amnesia proofs of 256 heights left no room for one that names culprits.
A damaged record of a pruned height was reported once, and after the next start the list was empty and called complete.

**Cause.** Only readable files counted; the store took proofs in order of arrival; and the repair read only the local blocks, counted its
failure in memory, and then rewrote the log without a trace.

**Fix.** A damaged file counts for the alarm, and is rebuilt from committed or pending evidence. A full store replaces its highest redundant
proof by one that names a further key of the chain, and every new fork is logged. The committed log has a durable
[coverage](restored-node-denies-evidence.md), from which a lost record's height is removed until the block store or the archive has supplied
it.

**Cost.** None beyond that of the coverage.

**Test.** `TestDamagedForkProofKeepsTheAlarmAndIsRebuiltFromCommittedEvidence`, `TestFullStoreOfForkProofsTakesOneThatNamesAFurtherKey`,
`TestCommittedEvidenceIsReadAgainFromTheBlocksAndTheArchive`.
