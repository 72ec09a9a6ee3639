# A payment with the reference UUID/1 was shown as a return

- **Found by** a model tester of other testers' leads.
- **Symptom.** The payee's camt.053 had the code `RETURN` and a UETR.
- **Cause.** The kind came from the form of the reference alone.
- **Fix.** A return also needs the message hash that every pacs.004 sets. A payer that sets that hash itself on such a reference still makes a `RETURN`.
- **Test.** `TestNumberedReferenceWithoutAMessageIsNoReturn`.
