# Concurrent statements had no memory bound

- **Found by** a model tester of the gateway.
- **Symptom.** Ten camt.053 of 90,000 entries raised the peak from 110 MiB to over 4,300 MiB.
- **Cause.** Each was a tree of about 30 elements an entry, and nothing bounded their number.
- **Fix.** Each entry is encoded as it is built. Three statements of more than 1,000 entries are built or sent at a time; smaller ones wait for nobody. The peak of the ten was 1,348 MiB in one run.
- **Cost.** A fourth large report waits, and gets 503 after `--timeout`.
- **Test.** `TestOnlyLargeReportsWaitForEachOther`.
