# A node that restarted within six hours never scrubbed

**Found by** a model tester of the storage tools, by reading.

**Symptom.** Damage that nobody read stayed unnoticed on such a node.

**Cause.** The interval between passes also preceded the first.

**Fix.** The first pass starts after a minute. Its random start covers all heights across restarts.

**Cost.** Each start reads the log once, at `storage.scrub_bytes_per_second`. The effect on latency was not measured.

**Tests.** `TestScrubberFindsDamageThatNobodyReads`.
