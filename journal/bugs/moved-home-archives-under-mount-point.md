# After a move of its home directory, a node started a new archive under the mount point

- **Found by** a model tester of the operator's tools, by reading; then reproduced on real processes.
- **Symptom.** With a relative `archive.location`, a moved home and an empty mount point, the node wrote a new archive there instead of waiting. A later mount hides what it writes.
- **Cause.** `archive-location` held the location as joined with `--home`, and was compared as text. Another spelling of `--home`, or a trailing slash, had the same effect.
- **Fix.** The file holds the absolute path and the path relative to the home directory, and either identifies the location. A file of 0.3.0 is read, and rewritten once the archive is found.
- **Rejected.** Waiting at any empty location: an operator starts a new archive by changing `archive.location`.
- **Cost.** Release 0.3.0 does not recognize the new file until it has found the archive once.
  Symbolic links are not resolved, because that can block on a hung mount.
- **Second cause.** The same happened [with the file of 0.3.0, and after a restore](moved-old-home-starts-new-archive.md).
- **Test.** `TestUnmountedArchiveIsAwaitedUnderAnotherPath`.
