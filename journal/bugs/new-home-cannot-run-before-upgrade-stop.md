# A new home could not run before the stop for protocol 4

**Found by.** A model tester of the runbooks.

**How it showed.** During the upgrade from 0.4.0, a replacement validator from the new `validator init` exited with "retain_heights = -1: negative integer value", and `node check` called it ready.

**Cause.** `init` writes every key of this release, and `--previous-binary` gave that file to 0.4.0, which refuses unknown keys.

**Fix.** If the file has a key or a value that 0.4.0 refuses, the supervisor gives it a temporary home with a copy that lacks them and has absolute paths. The list names the keys of 0.4.0, so later keys need no entry.

**First version.** It dropped `archive.writer` as a later key, so every node that shared an archive wrote it under 0.4.0, which has no read-only mode. A node that is not the writer now runs 0.4.0 without an archive, and so prunes nothing before the stop. Found by reading; no damaged archive was reproduced.

**Cost.** The later settings apply only from the stop on.

**Test.** `TestPreviousReleaseGetsAConfigWithoutLaterKeys`, `TestPreviousReleaseGetsAnArchiveOnlyOnItsWriter`, and the follower of `.ci/upgrade.sh`, which the new binary now creates.
