# Concurrent pages of notifications had no memory bound

- **Found by** a model tester of the clients and connectors.
- **Symptom.** 40 consumers that read a backlog raised the peak from 130 MiB to 3,017 MiB.
- **Cause.** Each request read and encoded its own page of up to 10,000 outcomes.
- **Fix.** Eight pages are read and encoded at a time, and requests with one cursor share a page.
- **Cost.** A ninth cursor waits.
- **Test.** `TestConsumersShareAndBoundTheReadsOfTheFeed`.
