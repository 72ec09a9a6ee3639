# An unreadable archived snapshot stopped `archive restore`, and was never replaced

**Found by** a model, from reading; then reproduced in a test.

**Symptom.** With a read error in the newest snapshot, a restore failed although an older one and every block were readable.

**Cause.** Restore took every read error for an outage. The scrub only reported the snapshot.

**Fix.** Restore skips a snapshot whose reads fail twice while the genesis object is readable. If the last listed snapshot is unreadable, the archiver copies its
newest local one at once, over that object if the height is the same.

**Limit.** An unreadable snapshot whose state the node no longer has stays listed, because it may be intact, and `archive verify` exits with 2 there. Once the operator moves
it aside, the scrub removes it from the manifest. Writing it again was not chosen: that replays up to a day of blocks while archiving waits.

**Tests.** `TestRestoreUsesTheSnapshotBeforeAnUnreadableOne`, `TestUnreadableLastSnapshotIsWrittenAgainFromTheLocalOne`,
`TestUnreadableLastSnapshotIsFollowedByANewerOneWithinTheInterval`.
