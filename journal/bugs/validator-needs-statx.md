# A validator did not start without statx

- **Found by** a model tester of these fixes.
- **Symptom.** Under a seccomp filter that answers `ENOSYS`, the upgraded node exited. Release 0.5.0 ran.
- **Cause.** The mark's birth time was read without a fallback.
- **Fix.** The inode number is its identity there, and stays valid once a newer kernel reports the birth time.
- **Test.** `TestMarkIsUsedWithoutStatxAndAfterAKernelUpgrade`.
