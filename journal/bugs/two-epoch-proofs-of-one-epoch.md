# The Go verifier accepted two epoch proofs of one epoch

**Found by.** A model comparison of the two verifiers.

**How it showed.** A file with a second, unsigned proof of an epoch was valid in Go and invalid in TypeScript.

**Cause.** `FollowEpochProof` ignores a proof of an epoch that it has passed, and the check of the order compared only heights.

**Fix.** `FollowEpochProofs` refuses the second proof.

**Cost.** None: no node writes such a file.

**Test.** `TestSecondEpochProofOfOneEpochIsInvalid`.
