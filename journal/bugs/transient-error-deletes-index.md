# A few seconds of failed syncs deleted an intact index

- **Found by** a model tester of client histories.
- **Symptom.** 6 s of `EIO` on the directory's sync led to three rebuilds.
- **Cause.** A database that did not open for 1.5 s was deleted if a probe succeeded, and the probe neither synced nor read.
- **Fix.** Only a checksum or format error, another identity or another branch deletes it. The probe syncs and reads.
- **Cost.** None.
- **Test.** `TestFailingDiskNeitherFailsTheStartNorDiscardsTheIndex`.
