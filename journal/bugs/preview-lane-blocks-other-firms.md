# One firm's dry run blocked every firm's administrative commands

- **Found by** a model tester of the ledger.
- **Symptom.** After one preview of 255 new validators, other firms' key revocations were not submitted within 10 s.
- **Cause.** The lane's only slot stayed occupied for 49 times the duration of the preview.
- **Fix.** Only the firm waits that long. The slot rests once the duration.
- **Cost.** Previews can hold the state's read lock for 2% of the time for each firm, and for half of it in all, instead of 2% in all.
- **Test.** `TestLongPreviewDelaysOnlyItsOwnFirm`.
