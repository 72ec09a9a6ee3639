# After a full disk, a node of a stalled chain never finished its backfill

- **Found by** a model tester of the fixes for full disks, on real processes.
- **Symptom.** A write of backfill hit a full disk. With 96 MiB free again, each later write failed with the same error.
- **Cause.** The log keeps its first error until a start, and only a failed write of consensus ended the run.
- **Fix.** The node starts again once its log has that error and the disk has space. Until then it keeps serving.
- **Test.** `TestFailedLogEndsTheRunOnceSpaceReturns`.
