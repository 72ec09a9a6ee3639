# `archive repair` refused a source without a manifest or an epoch proof

**Found by** a model tester of other testers' leads.

**Symptom.** The repair failed although every height was intact in the source.

**Cause.** Only the target fell back on a listing, and only `archive restore` rebuilt epoch proofs.

**Fix.** Sources are opened like the target. A proof that no source has is rebuilt from the heights of all archives together. The repair also drops a damaged snapshot above the last segment, which `archive verify` went on refusing.

**Cost.** None for intact sources. A proof of a changed validator set needs a replay from the nearest snapshot.

**Test.** `TestRebuildNeedsOnlyTheSegmentsOfASource`.
