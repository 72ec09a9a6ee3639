# A lost epoch proof makes `archive restore` fail

- **Found by** a model; reproduced in a test.
- **Symptom.** The restore stops with "the object is missing", although every segment is intact.
- **Cause.** `Restore` learns the validator sets only from the epoch proofs.
- **Open.** No fix has been tried. The segment has the proof's header and certificate. A changed validator set needs a replay, which `Restore` does not do at that stage.
  A running node writes the object again.
- **Test.** `TestRestoreRebuildsALostEpochProof` is expected to fail.
