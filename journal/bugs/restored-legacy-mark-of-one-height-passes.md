# A restored mark of 0.5.0 with two rounds of one height passed

- **Found by** a model tester of the fixes of the signer mark, on real processes.
- **Symptom.** Six homes were backed up just after a lost round, and restored with `rsync -r`. Five decided an acknowledged height again, and were named.
- **Cause.** A file with one height counted as a copy only beside a new lock file, because [a restart during a stall](original-old-mark-is-taken-for-copy.md) leaves a late original.
- **Fix.** It is also a copy if it was born late and got two positions at once.
- **Cost.** An original counts as a copy if its last round began within 20 ms of the first signature after such a restart, or if a power loss has undone its modification time.
- **Limit.** If the backup ends in a stall, a restore that keeps the lock files can have the mark of a validator that was restarted in that stall: with equal slots, or written in place. Refusing that halts an ordinary upgrade.
  The birth of the newest log file would expose `rsync -r` there too; that was not tried. From this release's first signature on, the file's identity decides.
- **Test.** `TestLateLegacyMarkThatGotTwoRoundsAtOnceIsACopy`.
