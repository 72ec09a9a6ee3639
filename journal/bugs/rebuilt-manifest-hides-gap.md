# A rebuilt manifest hid missing segments

**Found by** a model tester of the operator's tools, from reading; then reproduced in a test.

**Symptom.** A node that had lost its manifest and a pruned segment was ready.

**Cause.** The rebuilt manifest ends at the last listed segment, and nothing looked for the earlier ones.

**Fix.** After a rebuild, each pruned segment that is not listed counts as lost, and is repaired.

**Test.** `TestGapBelowTheEndOfARebuiltManifestIsLostUntilItIsRepaired`.
