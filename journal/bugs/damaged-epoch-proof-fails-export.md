# One damaged epoch proof made the successor export fail

- **Found by** a model tester, as a lead; then reproduced on real processes.
- **Symptom.** With one changed byte in `data/epochs/` of a pruned node, `founding export` called the intact archive invalid. A running node fetches such a proof from its peers,
  but a chain that needs a successor may have none left.
- **Cause.** The light client that authenticates archived heights knew only the local proofs up to their first gap. `founding lookalikes` and `--other-branch` use the same one.
- **Fix.** These commands rebuild each absent proof from the log or the archive, [as a restore does](lost-epoch-proof-fails-restore.md), and verify it. They write nothing to the node.
- **Cost.** A replay up to the cutoff, if the validator set changed there.
- **Test.** `TestExportRebuildsDamagedAndMissingEpochProofs`.
