# Messages that waited for the ledger had no memory bound

- **Found by** a model tester of the gateway.
- **Symptom.** In an outage, 120 messages of 10,000 transactions took 2.4 to 2.7 GB, and 240 took 4.3 GB.
- **Cause.** A message gave up its budget once it was parsed, and then waited with its rows and results.
- **Fix.** It keeps that budget until it has one for its transactions, which lasts until its answer is built. The same 120 messages took 610 MB in one run.
- **Cost.** Large messages settle at most 50,000 transactions in each round trip to a block. In the outage, 115 of the 120 got HTTP 503 or a closed connection instead of `PDNG`.
- **Test.** `TestMessagesThatWaitForTheLedgerHaveBoundedTransactions`.
