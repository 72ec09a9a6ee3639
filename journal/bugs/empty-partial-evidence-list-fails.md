# `evidence list --endpoint` failed on a halted chain if the list was empty

- **Found by** a model tester of the fixes.
- **Symptom.** The command exited with 1, while a list with cases got a note and 0.
- **Cause.** It took an empty list with `ErrIncompleteEvidence` for a failed call.
- **Fix.** It prints the note, and that the partial list has no case. With `--json` it still fails, because `[]` cannot carry `is_list_partial`.
- **Test.** `TestEmptyEvidenceListOfAHaltedNodeIsShownAsPartial`.
