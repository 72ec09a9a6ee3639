# A lost epoch proof made `archive restore` fail

- **Found by** a model; reproduced in a test.
- **Symptom.** The restore stopped with "the object is missing", although every segment was intact.
- **Cause.** `Restore` learned the validator sets only from the epoch proofs.
- **Fix.** A proof that is missing, damaged or unreadable is rebuilt from the header and certificate in its segment. If the validator set changes there, the restore
  replays the archive up to the cutoff. The light client verifies the result. The restore writes nothing to the archive, and `archive verify` still reports the object.
- **Cost.** That replay starts at the newest snapshot below the cutoff, or at the genesis if `archive.json` is lost too.
- **Tests.** `TestRestoreRebuildsALostEpochProof`, `TestRestoreRebuildsTheEpochProofsOfChangedValidatorSets`, `TestRestoreFailsIfAnEpochProofAndItsSegmentAreLost`.
