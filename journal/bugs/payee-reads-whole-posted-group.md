# A mere payee read all rows of a posted group

- **Found by** a model tester of the settlement functions.
- **Symptom.** `instruction list` and `group list` showed it a payment between two other firms.
- **Cause.** Posted groups were exempt from the rule for legs, and `ListGroups` filtered nothing.
- **Fix.** Both use `selectLegs`. `ListGroups` omits a group that the caller may read only in part, because clients verify its id from all rows.
- **Cost.** A mere payee needs `instruction list` to see its row.
- **Test.** `TestMerePayeeOfAPostedGroupReadsOnlyItsOwnRow`.
