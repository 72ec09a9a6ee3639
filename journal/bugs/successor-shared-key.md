# One key in two firms blocked every successor

- **Found by** a model tester of the runbooks.
- **Symptom.** `founding export` refused the state with "key is listed twice", and the stopped chain could not revoke the key.
- **Cause.** The ledger lets several firms and an auditor list one key, and a genesis did not.
- **Fix.** Inherited firms may repeat a key. `assemble` still refuses a repeat that a registration adds. `founding confirm --firm` selects among firms with one admin key.
- **Cost.** None.
- **Test.** `TestSuccessorIsFoundedThoughFirmsAndAnAuditorShareAKey`.
