# Long fork proofs delayed their answer and every later start

- **Found by** a model tester of the evidence fixes, on real processes. No release has this.
- **Symptom.** Two commits behind 1,200 handovers of 1,001 validators took 24 to 28 s of processor time. With three such proofs stored, a start took 38 s.
- **Cause.** [Following whole lists](padded-handover-hides-fork.md) derived the same sets about five times for one call. A start verified every stored proof before the API opened.
- **First fix.** The node keeps the sets of its last four long lists. A start verifies 1 MiB of stored proofs, and the others in the background, so it took 0.07 s.
  Those counted as damaged meanwhile, and logged no alarm. Two different lists still took over 30 s.
- **Wrong guess.** The signatures were not the cost: checking them in parallel changed little. Deriving a set took 2 ms, and the comparison derived two for each pair of conflicting cutoffs.
- **Second fix.** A derived set validates only its changed validators, and is hashed without a buffer. The comparison lists the members without building a set, and skips the pairs above
  a fork that names its signers. Signatures are checked in batches on up to four cores. A start logs the alarm for each proof, and `evidence list` waits for the verification.

One request of 7.7 MB, with three nodes on four cores of a machine with a load average of 30 to 65 for 32 cores:

| The two lists | After the first fix | After the second, two runs |
|---|---|---|
| Equal | 10.0 s | 5.5 and 5.9 s |
| Different sets | Over 30 s | 8.5 and 7.5 s |
| Equal sets, and an equivocation at every cutoff | Not run | 9.8 and 9.7 s, of 8.3 s of processor time |

- **Limit.** The work is linear in the request, whose size is bounded. The last row leaves no margin on such a machine: one step before the final code it took up to 13 s.
- **Test.** `TestLargeForkProofIsVerifiedAfterTheStart`, `TestLongListOfEpochProofsIsFollowedOnceAndAChangedOneAgain`, `TestParallelChecksOfALongListHaveTheResultOfSequentialOnes`, `TestComparisonOfLongListsCostsLessThanFollowingThem`.
