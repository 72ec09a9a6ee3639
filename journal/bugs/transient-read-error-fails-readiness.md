# A transient read error failed `/readyz` until a restart or a scrub, if no peer had the height

**Found by** a model tester of storage, from reading; then reproduced on a real process, with `EIO` injected by strace.

**Symptom.** A chain's only validator reported heights 1 to 6 as missing after the errors had ended. The suspected case, the same error on all of four nodes,
did not show it: a node serves an intact height even while it counts as missing.

**Cause.** A failed read makes a height missing, and backfill only asked the peers.

**Fix.** Backfill first reads the height from the node's own disk again, and keeps it if every checksum holds.

**Cost.** One more read of a damaged height for each attempt.

**Test.** `TestHeightThatWasUnreadableIsRestoredFromTheOwnDiskWithoutAPeer`.
