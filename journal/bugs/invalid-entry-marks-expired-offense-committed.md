# An invalid evidence entry made an expired offense look committed

**Found by.** A model developer, by reading. A simulated cluster confirmed it.

**How it showed.** A quorum certified a forged entry against a key. After the evidence had expired, a true proof of that offense was reported as `committed`, although nobody was convicted.

**Cause.** The committed log took the culprits of an entry from its bitmaps. Its compaction did so too: it recorded the offenses of a forged entry, and could keep that in place of the first valid proof against the key.

**Fix.** The log skips the entries that the audit has found invalid. Until the audit after a start ends, a lookup verifies the entries that would decide it, and compaction waits. Compaction keeps the first copy of each invalid entry, for the alarm.

**Limits.** In protocol 4 the forged entry does convict. The true offense is then also reported as `expired`, because the node holds no committed proof of it.

**Cost.** During that audit, one signature check for each deciding entry.

**Test.** `TestExpiredOffenseThatOnlyAnInvalidEntryClaimsIsNotCommitted`, `TestInvalidEntryHasNoOffenseAfterItsRemovalAndDisplacesNoProof`.
