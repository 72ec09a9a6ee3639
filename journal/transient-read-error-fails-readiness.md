# One read error on every node failed `/readyz` until a restart

**Found by** a model tester of storage, from reading.

**Symptom.** After a transient `EIO` at the same height on all nodes, each reported that height as missing, although every copy was intact.

**Cause.** A failed read makes a height missing, and backfill only asked the peers, which no longer served it either.

**Fix.** Backfill first reads the height from the node's own disk again, and keeps it if every checksum holds.

**Cost.** One more read of a damaged height for each attempt.

**Test.** `TestHeightThatWasUnreadableOnEveryNodeIsRestoredFromTheOwnDisk`.
