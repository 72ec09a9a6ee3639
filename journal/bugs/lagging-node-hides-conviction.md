# `evidence list` said "No evidence" after a conviction

- **Found by** a model tester of the clients, on real processes.
- **Symptom.** With the own node cut off, the list was empty and the export `not_found`, 40 heights after the conviction.
- **Cause.** Neither call passes a read barrier.
- **Fix.** The SDK takes a list or "not found" only from a node that has passed its barrier. On a halted chain the list comes with `ErrIncompleteEvidence`, some seconds later.
  A first version fell back to that after any failed pass, which `TestAccusedFirmNeitherHidesNorAltersEvidence` caught.
- **Test.** `TestOwnNodeThatIsCutOffGivesNoStaleAnswer`.
