# A node without an upgrade accused the quorum of an invalid block

- **Found by** a model tester; reproduced on real processes.
- **Symptom.** Once the others had passed a stop, a node without its name in `completed_upgrades` exited with `a quorum certified an invalid block`, as after an attack.
- **Cause.** A stopped state refuses every block, and that refusal was reported like any other.
- **Fix.** A stopped node logs no `invalid block`, and its halt names only the missing upgrades. It still exits.
- **Cost.** None; the halt is unchanged.
- **Test.** `TestHaltAtAStopNamesTheUpgradeAndNoInvalidBlock`.
