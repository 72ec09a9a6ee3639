# An original mark of 0.5.0 with two heights was taken for a copy

- **Found by** reading, during [an earlier fix](original-old-mark-is-taken-for-copy.md). No release has this.
- **Symptom.** Validators of 0.5.0 restart after an outage, commit the block that they had locked before it, and are upgraded before the next one. Each then starts as on an empty disk, and the chain halts.
- **Cause.** A file with two heights counted as a copy if it was born over 2 s after the time of its parent block, and that time can precede the outage.
- **Fix.** Such a file is the original if the lock files of the mark and of the data directory are old, and it has the signs of that restart. The first version asked only for the lock files, and [passed some restores](restore-over-legacy-home-forks-chain.md).
- **Cost.** A validator whose directories were created during the stall itself has the metadata of a restored one, and waits for the others as before.
- **Still open.** So does one whose commit came over 10 s after its first signature, or that was born beside a new log file. Passing those [lost payments](restore-over-legacy-home-forks-chain.md), so the safe error stays.
- **Test.** `TestLegacyMarkAfterABlockFromBeforeAnOutageIsNoCopy`, `TestLateLegacyMarkIsACopyBesideANewLockOrLogFile`, and the expected failure `TestLegacyMarkThatWaitedForTheQuorumIsNoCopy`.
