# The damage of a truncated log file was found one height at a time

**Found by** a model tester of storage, on real processes.

**Symptom.** A feed still got `HISTORY_UNAVAILABLE` 60 s after it had first read a truncated, sealed log file.

**Cause.** Backfill fills a gap downwards, from the context above it. Reading that context found the next height damaged too, and backfill then waited a second.

**Fix.** If that read extends the gap, backfill goes on at once.

**Cost.** None known.

**Test.** `TestOneReadOfATruncatedLogGetsAllHigherHeightsRepairedQuickly`.
