# A crash during the pruning of a full disk halved the reserve

- **Found by** a model tester of [the fix that caused it](reserve-fills-nearly-full-disk.md), on real processes. No release has this.
- **Symptom.** After two kills while the reserve was released, it was gone, and the node could never prune.
- **Cause.** The release deleted the file, so the next start took the space for free space, and left half of it to blocks.
- **Fix.** The release keeps the file, and records the released bytes as its size. Every allocation takes those back first.
- **Limit.** The release is two truncations, and is not synced. A crash between them still halves the reserve once, until a start with enough free space.
- **Case.** Its script waited for the file's absence, and was rerun waiting for a file without blocks.
- **Test.** `TestStartAfterACrashDuringPruningTakesBackTheReserve`.
