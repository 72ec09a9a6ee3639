# The comparison with a first use changed a row that an attempt still read

- **Found by** a model's reading of the code. A test shows the changed row; no run has shown the race itself.
- **Symptom.** An abandoned attempt could rebuild its leaf with another reference, and take an honest node's proof for invalid.
- **Cause.** `adoptPaidSpellings` wrote the paid spelling, with or without an apostrophe, into the row. Attempts read rows without a lock.
- **Fix.** The comparison works on a copy.
- **Cost.** None.
- **Test.** `TestRepeatOfAnUnmarkedSpellingLeavesTheSignedRowUnchanged`.
