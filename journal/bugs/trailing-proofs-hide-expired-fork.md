# Later epoch proofs hid the fork of an expired height

- **Found by** a model tester of the evidence fixes, on real processes. Release 0.5.0 reported the same file.
- **Symptom.** A forged commit of an old height, with 65 epoch proofs of future epochs appended, got `node_behind` and raised no alarm.
- **Cause.** Beyond [its limit](padded-handover-hides-fork.md), a node compared only the cutoffs that it followed, and took the block as a vote. A vote of an expired height is ignored.
- **Fix.** If the followed proofs lead to the block, it is compared as in any file. Votes replace the whole comparison only above the heights whose sets are fixed, which had hidden the same fork in an evidence file.
- **Test.** `TestForgedCommitOfAnExpiredHeightIsFoundBeforeManyLaterEpochProofs`.
