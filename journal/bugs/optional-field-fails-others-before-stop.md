# Before the stop, one row with an optional field failed the rows beside it

- **Found by** a model tester of the clients and connectors.
- **Symptom.** One caller's `end_to_end_id` made 17 to 20 of 20 other callers' payments `unknown`, and each retry did so again.
- **Cause.** The client found the field only when it decoded the whole batch that it had signed. Actions had a check of their own.
- **Fix.** One check of rows, groups, actions and drafts against the protocol of the checked block precedes the packing of batches. A request that needs protocol 4 is checked again at a current height, and then `refused` alone. Its reference is unused and nothing was signed, so that is certain; a repeat still gets its first result.
- **Rejected.** Dropping `end_to_end_id` and `message_hash`: the payee would never get them, and the payer would not know.
- **Test.** `TestOptionalFieldRefusesOnlyItsOwnRowInProtocol3`, `TestActionOfProtocol4IsNotSignedInProtocol3`.
