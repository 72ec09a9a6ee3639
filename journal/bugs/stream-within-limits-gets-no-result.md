# A `SubmitBatches` call within every limit got no result from any node

**Found by** a model tester of the JSON API, on real processes.

**Symptom.** A rerun of 8 full batches without a credential ended with a closed connection.

**Cause.** All results, with 16,384 proofs, went into one message, whose encoding exceeded the anonymous share of memory.

**Fix.** A message has at most 1 MiB of results, or one result.

**Test.** `TestAnonymousCallerGetsEveryResultOfALargeRerun`.
