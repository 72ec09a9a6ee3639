# Backfill is slower for blocks above a lowered `max_block_bytes`

**Found by** a model tester who followed up leads, on real processes. **Not changed**, and without a test: backfill ends, so no promise is broken.

**Symptom.** With seven old blocks above twice the new limit plus 12 MiB, a wiped node was ready after 61 s instead of 23 s.

**Cause.** A download is bounded by the current limit until it has failed eight times, which keeps a faulty peer from sending the largest object at once.
