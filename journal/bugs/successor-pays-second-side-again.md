# The export had no payee keys for the legs of a trade's second side

- **Found by** a model tester of [the preceding fix](successor-pays-default-lookalike-twice.md).
- **Symptom.** On a successor, such a leg paid again as a row to a changed `default`, under a lookalike of the side's reference.
- **Cause.** Those legs have no outcomes under that reference, and took another path into the file.
- **Fix.** Every transfer takes one path.
- **Test.** `TestSuccessorRefusesChangedReferencesOfItsPredecessor`.
