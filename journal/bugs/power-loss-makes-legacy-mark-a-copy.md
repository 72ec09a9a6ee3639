# After a power loss, an original mark of 0.5.0 was taken for a copy

- **Found by** a model tester of the upgrade, on real processes. No release has this.
- **Symptom.** Four validators of 0.5.0 lost power and started with this release. None voted. The window was 5 s after their start, or hours on a disk with `lazytime`.
- **Cause.** A file with two heights counted as a copy if it was modified at its birth. `fdatasync` does not store the modification time.
- **Fix.** As for [a late birth](original-legacy-mark-counts-as-copy.md), that counts only if the file and a lock file were born after the parent of the marked height.
- **Cost.** A plain copy passes on a machine whose clock is behind that time, and so does a copy of the mark alone while both lock files stay. `TestMarkOfRelease050IsToldFromItsCopies` had required the refusal of the latter, and now replaces the lock file too.
- **Test.** `TestLegacyMarkThatHasLostItsModificationTimeIsNoCopy`.
