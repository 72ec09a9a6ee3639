# A full disk, an I/O error or a descriptor limit gave `INTERNAL`

- **Found by** a model tester, as a lead.
- **Symptom.** API calls got status 500 without a retry delay.
- **Cause.** The API classified no error of the operating system.
- **Fix.** These errors give `NODE_BEHIND`. The cause, which names files, is still only logged.
- **Test.** `TestResourceErrorIsRetryableAndNamesNoFile`.
