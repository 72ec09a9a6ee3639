# The damage of a truncated log file was found one height at a time

**Found by** a model tester of storage, on real processes.

**Symptom.** A feed still got `HISTORY_UNAVAILABLE` 60 s after it had first read a truncated, sealed log file.

**Cause.** Backfill fills a gap downwards, from the context above it. Reading that context found the next height damaged too, and backfill then waited a second.

**Fix.** If that read extends the gap, backfill goes on at once. In one run with a file of 512 KiB, the feed then worked after 4 s; before, it still failed after 40 s.

**Cost.** While a whole disk fails its reads, heights become missing faster, with one log line each. They are restored once it reads again.

**Test.** `TestOneReadOfATruncatedLogGetsAllHigherHeightsRepairedQuickly`.
