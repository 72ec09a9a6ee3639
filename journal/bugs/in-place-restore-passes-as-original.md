# A restore in place passed as the original mark

- **Found by** a model tester of these fixes.
- **Symptom.** After `rsync -a --inplace --delete` from backups of running nodes, three validators decided acknowledged heights again, and were named.
- **Cause.** Writing into the file keeps its birth time, and `--delete` replaced the witnesses with the old ones.
- **Fix.** The node replaces the file every 10 s and at its stop, so the id in an older backup is that of a file which no longer exists. What remains is a restore in place, with the witnesses, of a backup from the last 10 s before a crash.
- **Cost.** One more file and directory sync every 10 s.
- **Test.** `TestBackupThatIsWrittenIntoTheFileIsACopyAfterItsReplacement`.
