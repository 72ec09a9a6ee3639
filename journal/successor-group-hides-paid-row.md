# On a successor, a group hid the status of a paid row

- **Found by** a model tester of the clients.
- **Symptom.** A paid row in a new group showed only another row's `insufficient_funds`, and an unpaid row another's `settled`.
- **Cause.** `refuseIfUsedOnEarlierChain` gave the error of the first used row to every row.
- **Fix.** Each used row gets its own error, and each other row "group is refused".
- **Test.** `TestRunbookLoseMoreThanAThirdForGood`, which fails without the fix.
