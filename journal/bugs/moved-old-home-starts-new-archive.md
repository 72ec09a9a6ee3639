# A moved home of 0.3.0, or a restored one, started a new archive under the mount point

- **Found by** the model that made [the first fix](moved-home-archives-under-mount-point.md); then reproduced on real processes, with a home directory of 0.3.0.
- **Symptom.** With a relative `archive.location` and an empty mount point, the moved node wrote a new archive there, which a later mount hides.
- **Cause.** The `archive-location` of 0.3.0 does not name the home directory, so the move looked like a changed setting.
- **Fix.** Such a file matches if its path ends with the current relative path, without leading `..`: some home directory then gives that path.
- **Second cause,** found from reading. `archive restore` wrote no `archive-location`, so a restored node did not wait at its first start. It now [records its location](restore-keeps-stale-location.md).
- **Cost.** An operator who changes `/mnt/archive` to `archive` at the first start after 0.3.0 has to delete the file, as the error says.
- **Limit.** A data directory of 0.2.0 has no such file, which is also how an operator asks for a new archive. Its archive must be mounted at the first start.
- **Tests.** `TestUnmountedArchiveIsAwaitedAfterAMoveWithTheLocationFileOf030`, `TestRestoredNodeStartsNoArchiveUnderAnEmptyMountPoint`.
