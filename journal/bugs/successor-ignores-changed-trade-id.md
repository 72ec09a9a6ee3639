# A trade settled again on a successor under a changed trade id

- **Found by** a model tester of successor chains.
- **Symptom.** `12345` and `FX-7` had settled on the predecessor. `12,345` and `FX-7 done` settled again, with new references or by `trade affirm`.
- **Cause.** An original counted only if the reference file had each leg under it, and it has none under a trade id. `trade affirm` looked up no originals.
- **Fix.** A trade that settled under the original id on an earlier chain refuses the post. The same check of an affirmation [was undone](affirm-refuses-reviewed-trade.md).
- **Cost.** That refusal cannot compare the legs, so a further trade whose id contains a predecessor's needs another id.
- **Test.** `TestSuccessorRefusesChangedReferencesOfItsPredecessor`.
