# An original mark of 0.5.0 with two heights was taken for a copy

- **Found by** reading, during [an earlier fix](original-old-mark-is-taken-for-copy.md). No release has this.
- **Symptom.** Validators of 0.5.0 restart after an outage, commit the block that they had locked before it, and are upgraded before the next one. Each then starts as on an empty disk, and the chain halts.
- **Cause.** A file with two heights counted as a copy if it was born over 2 s after the time of its parent block, and that time can precede the outage.
- **Fix.** One rule for both kinds of file: a late birth counts only if a lock file was born late too, the mark's or that of the data directory. No release replaces those, and a copy of either directory does.
  The second lock file also exposes a mark that is copied alone, with `data/`, which passed before.
- **Cost.** A slow copy of the mark alone, beside its old lock file and a disk image of `data/`, now passes also with two heights.
  A validator whose directories were created during the stall itself has the metadata of a restored one, and waits for the others as before.
- **Test.** `TestLegacyMarkAfterABlockFromBeforeAnOutageIsNoCopy`, `TestLateLegacyMarkIsACopyOnlyBesideALateLockFile`.
