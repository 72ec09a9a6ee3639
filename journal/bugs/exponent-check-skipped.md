# One row in flight switched off the check for damaged references

- **Found by** a model tester of the API.
- **Symptom.** A batch with `1.23457E+17` was refused, and paid once another of its rows had settled elsewhere.
- **Cause.** The check ran only if no row of the batch had a use. Its code, `MALFORMED_BATCH`, also promises that the bytes never execute, which this refusal cannot.
- **Fix.** Each row without a use of its own is checked, and the refusal has the code `REFERENCE_DAMAGED`.
- **Cost.** A client that matched `MALFORMED_BATCH` for this refusal gets the new code, with the same HTTP status.
- **Test.** `TestRowWithAUseAboveTheCheckedHeightDoesNotExemptADamagedReference`.
