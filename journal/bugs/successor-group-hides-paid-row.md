# On a successor, a group hid the status of a paid row

- **Found by** a model tester of the clients.
- **Symptom.** A paid row in a new group showed only another row's `insufficient_funds`, and an unpaid row another's `settled`.
- **Cause.** `refuseIfUsedOnEarlierChain` gave the error of the first used row to every row.
- **Fix.** Each used row gets its own error, and each other row "group is refused". A second model tester found that this first fix still hid a row that had paid on the successor,
  because the group was refused before its reference check. Its other rows are now checked first.
- **Cost.** A row that an earlier chain used is `unknown` while no index answers.
- **Test.** `TestRunbookLoseMoreThanAThirdForGood`, which fails without the fix.
