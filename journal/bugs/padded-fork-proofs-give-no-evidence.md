# Two conflicting commits of 3 MB each were "no conflict"

**Found by** a model tester of forks.

**Symptom.** `evidence submit` of two commits behind 2,600 forged epoch proofs exited with 0, and named nobody. With 2,300 the evidence came after 20 s.

**Cause.** The SDK found the evidence, and silently discarded it for its size. The node followed every epoch proof, and their certificates [displaced the commits](deferred-fork-proof-is-dropped.md).

**Fix.** A statement needs no epoch proof after the last change of its set. The SDK sends oversized evidence without those, and fails with the verdict if it still does not fit. A node follows at most 64 epoch proofs beyond its own,
compares the file's statements as votes under the latest set, and says that it has not compared the file. The list of a branch's certificates also took quadratic time.

**Not taken.** Following the whole list costs one pairing check for each 1.2 kB, so 8 MiB hold the evidence lane for about 10 s even without repeats (estimated).

**Cost.** Without the epoch proofs, the evidence names the signers but does not show that their heights are final. So the offense commits at once, and the fork alarm at first followed only when the chain reached the first forged cutoff.
[The alarm no longer needs them](oversized-fork-proof-delays-alarm.md).
Commits under a forged set and amnesia were [at first refused](padded-handover-hides-fork.md). The command took 10.3 s instead of 21.2 s, mostly for its own check of the files (one run each, on a busy machine).

**Test.** `TestCommitsBehindManyEpochProofsAreComparedWithoutFollowingThem`, `TestCommitsBehindManyEpochProofsRaiseTheForkAlarm`, `TestOversizedEvidenceIsTrimmedOrRefused`.
