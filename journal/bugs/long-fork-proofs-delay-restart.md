# Long fork proofs delayed their answer and every later start

- **Found by** a model tester of the evidence fixes, on real processes. No release has this.
- **Symptom.** Two commits behind 1,200 handovers of 1,001 validators took 24 to 28 s of processor time. With three such proofs stored, a start took 38 s.
- **Cause.** [Following whole lists](padded-handover-hides-fork.md) derived the same sets about five times for one call. A start verified every stored proof before the API opened.
- **Fix.** The node keeps the sets of its last four long lists. A start verifies 1 MiB of stored proofs, and the others in the background. Those raise the alarm at once, and count as damaged in `evidence list` until they are verified.
- **Result.** The first call took 7.4 s of processor time, and 11.4 s in all beside other tests on three cores; the next took 2.9 s. The start took 0.07 s. A model tester's run had 8.4 and 12 s.
- **Limit.** By arithmetic, two such lists that share nothing take about twice the first figure, which misses the 10 s. That was not run. Checking the signatures of a list in parallel was not tried.
- **Test.** `TestLargeForkProofIsVerifiedAfterTheStart`, `TestLongListOfEpochProofsIsFollowedOnceAndAChangedOneAgain`.
