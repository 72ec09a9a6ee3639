# A successor paid old rows again

- **Found by** a model tester of the known bugs.
- **Symptom.** After an export with `--references-from`, an old file paid twice. After an export by 0.2.0, lookalikes paid twice and a pending group was called settled.
- **Cause.** The export and all readers held every reference in memory, so the flag was the only way to export a long history. Files of 0.2.0 have exact spellings only.
- **Fix.** The flag is gone. The export sorts in runs on the disk and merges them, and readers map a file of 64 MiB or more into memory. `register` and
  `assemble` refuse an export of an earlier release. A file of version 1 no longer gives the status `settled`.
- **Cost.** The export reads the whole history, and needs twice the files' size on disk. A reader hashes its file at each start. A mapped file that is truncated or becomes
  unreadable ends the process.
- **A successor that already runs** on a file of version 1 has [its own entry](old-successor-misses-lookalikes.md).
- **Test.** `TestSpilledBuildersWriteTheSameFile`, `TestLargeFileIsSearched`, `TestExportOfAnEarlierReleaseIsRefused`, `TestFileOfVersion1CallsNoUseSettled`.
