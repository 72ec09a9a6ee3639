# Restore and verify failed on a slow link

**Found by** a model tester, on real processes and an S3 mock.

**Symptom.** At 60 kB/s, `archive verify` failed after 60 s. `archive restore` skipped an intact snapshot as invalid, and failed at the accounts file.

**Cause.** A read of 4 MiB, or of a whole frame, had one minute in total. The read of a mounted directory had the same limit.

**Fix.** In both, the minute starts again after each 64 KiB. Both commands now succeed in 3 minutes at that rate.

**Rejected.** With only the transport's limits, a response of single bytes would hold the archiver, or a slot of the API's archive lane, for 15 minutes. It still fails after one.

**Cost.** A response just above 1.1 kB/s holds its reader for up to 15 minutes. That limit also makes a read of 4 MiB need 4.7 kB/s.

**Tests.** `TestSlowS3ReadThatMakesProgressSucceeds`, `TestSlowReadOfAMountThatMakesProgressSucceeds`, `TestSilentOrTricklingS3ReadFailsAfterAMinute`.
