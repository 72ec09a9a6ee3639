# A successor refused the next trade id of a series

- **Found by** a model tester of [the preceding fix](successor-ignores-changed-trade-id.md). No release has this.
- **Symptom.** `FX-8`, `FX-8-B` and `FX-8-C` had settled on the predecessor, and `FX-8-D` was refused.
- **Cause.** The original was looked up in the reference file, but the previous value of the counter only in the index.
- **Fix.** Both are looked up in both, as for rows.
- **Test.** `TestSuccessorRefusesChangedReferencesOfItsPredecessor`.
