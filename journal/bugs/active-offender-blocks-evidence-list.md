# A firm that kept offending blocked `evidence list`

- **Found by** a model tester of the fix for [differing lists](expired-evidence-splits-lists.md).
- **Symptom.** Two honest nodes had removed different expired cases. The offender's node was paused, and its key offended once a second. Without an own node, the command failed with `no quorum` after 90 s.
  Even without the further offenses it took 32 s, which is above the default timeout.
- **Cause.** The client verified the differences only if two passes gave the same counts, and the silent node made each pass last 16 s.
- **Fix.** It verifies them after the second pass whatever the counts, and during a pass after each 5 s without a new answer. The pass goes on meanwhile, so a slow honest node is still heard if
  a faulty one's list cannot be verified. The tester's run now prints its 1,352 cases after 7 s.
- **Cost.** A case that only one of the answering firms has committed yet is more often listed as `verified`.
- **Test.** `TestActiveOffenderDoesNotBlockTheEvidenceList`.
