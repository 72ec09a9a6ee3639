# A forged receipt of 6 MB took 4 GB of a node's memory

**Found by.** A model tester of accountability.

**How it showed.** 1,200 epoch proofs with empty changes to a forged set of 4,096 keys raised the node's memory to 4.2 GB, and delayed the
alarm by over 20 s.

**Cause.** The light client built and kept a set for each proof, and the node followed the whole file before it compared anything.

**Fix.** The node follows a file only up to the eighth set that its own chain does not have, and compares that prefix, which holds the first
contradiction. A proof that changes nothing shares the set before it. The epoch proofs of an evidence file are now compared with the node's
cutoffs too.

**Cost.** A node that is more than eight changes of the set behind a genuine file answers `NODE_BEHIND`.

**Test.** `TestNodeFollowsOnlyTheFirstForgedHandoversOfAFile`, `TestEvidenceFileUnderAForgedSetConvictsTheSignersOfItsCutoff`.

**The offline verifier and the SDK** kept a whole set for each real change too: 85 KB of proofs for 200 validators retained 2.9 MB. The light client, its
branches and an audit now keep the changes, and a whole set only after 64 changes and inserted validators. The cost is that each use of a past set builds it
again. At the limit of 4,096 validators that is still some 20 times the file's size, by calculation. The TypeScript verifier's sets already share their validators.
The test is `TestValidatorSetsOfAProofTakeMemoryInProportionToItsSize`.
