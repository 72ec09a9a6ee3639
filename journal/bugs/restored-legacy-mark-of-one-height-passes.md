# A restored mark of 0.5.0 with two rounds of one height passed

- **Found by** a model tester of the fixes of the signer mark, on real processes.
- **Symptom.** Six homes were backed up just after a lost round, and restored with `rsync -r`. Five decided an acknowledged height again, and were named.
- **Cause.** A file with one height counted as a copy only beside a new lock file, because [a restart during a stall](original-old-mark-is-taken-for-copy.md) leaves a late original.
- **Fix.** It is also a copy if it was born late and got two positions at once. And a new active log file counts like a new lock file, which exposes `rsync -r` also with equal slots.
- **Cost.** An original counts as a copy if its last round began within 20 ms of the first signature after such a restart, if a power loss has undone its modification time, or if its log began a file during the stall.
- **Limit.** A restore that replaces no file [can still pass](legacy-home-restored-in-a-stall-passes.md).
- **Test.** `TestLateLegacyMarkThatGotTwoRoundsAtOnceIsACopy`, `TestLateLegacyMarkIsACopyBesideANewLockOrLogFile`.
