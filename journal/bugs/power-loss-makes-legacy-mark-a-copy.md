# After a power loss, an original mark of 0.5.0 was taken for a copy

- **Found by** a model tester of the upgrade, on real processes. No release has this.
- **Symptom.** Four validators of 0.5.0 lost power and started with this release. None voted. The window was 5 s after their start, or hours on a disk with `lazytime`.
- **Cause.** A file with two heights counted as a copy if it was modified at its birth. `fdatasync` does not store the modification time.
- **Fix.** That counts only if the file was born after the parent of the marked height: [by over 2 s](restore-over-legacy-home-forks-chain.md), or together with a lock file.
- **Cost.** A plain copy passes on a machine whose clock is behind that time, and so does a copy of the mark alone within 2 s of that time. `TestMarkOfRelease050IsToldFromItsCopies` had required the refusal of the latter, and now replaces the lock file too.
- **Test.** `TestLegacyMarkThatHasLostItsModificationTimeIsNoCopy`.
