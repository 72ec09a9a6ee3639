# Two conflicting account proofs could not become evidence

**Found by.** A model tester of the verifiers.

**How it showed.** A directory report advised to verify the two together, which gave `invalid`, and a node refused them.

**Cause.** The comparison of two files and `SubmitEvidence` decoded only commit proofs and receipts.

**Fix.** Both verifiers and the node compare the branches of account proofs too. The report says that a receipt in a set is exported first.

**Cost.** None.

**Test.** `TestTwoAccountProofsOfOneHeightNameTheirSigners`; the differential test draws such pairs.
