# The pull delay rises to its maximum and stays there

**Found** on the reference cluster, in run F3.

**Symptom.** Validators waited 218 to 250 ms before they pulled a missing bundle.

**Cause.** A node had one delay for all trees, learned from bundles that arrived after their pull. Those of its other trees had waited for their own roots' delay, so each root raised the others'.

**Fix.** [A root has a delay of its own](../saturation-on-the-cluster.md#a-backlog-must-not-leave-the-trees) for its own trees.

**Test.** `TestRootsPullBeforeTheDelayThatTheyHaveLearnedFromOtherTrees`.
