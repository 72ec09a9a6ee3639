# `zuvaro-testkit check` gave no verdict if one submission had no answer

- **Found by** a model that reviewed release 0.5.0.
- **Symptom and cause.** A submission without answers counted as malformed input, so the run that most needed a verdict got none.
- **Fix.** It is `unknown` and breaks `complete_record`, and every other check runs. The disks show whether such a row executed: as many executions as there are unresolved rows may be unknown to the clients.
  From the first of them on, the model lacks a transfer, so statuses, balances and listings are compared only below it, and the report names that height.
- **Test.** `TestRecordWithAnUnansweredSubmissionGetsAVerdict`.
