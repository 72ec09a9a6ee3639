# Two lookups of one firm could wait for each other's archive slot

- **Found by** a model tester of payment files, by reading.
- **Symptom.** While another lookup of the firm read the archive, the lookalikes of waiting rows stayed unconfirmed.
- **Cause.** A lookup holds one of its firm's two slots, and took a second one to find the ends of those rows.
- **Fix.** It reads the ends in the slot that it has.
- **Test.** `TestEndsOfThousandsOfArchivedLookalikesNeedOneSlotAndFewReads`. It also fails if the ends of its 5,500 rows are looked up one by one: that takes 8,250 reads of the log instead of 5.
