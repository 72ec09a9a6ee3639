# Segments that were written before the stop for protocol 4 looked damaged to 0.4.0

**Found by** a model tester of the runbooks.

**Symptom.** In the middle of an upgrade, 0.4.0 raised the alert whose runbook is to replace the disk.

**Cause.** With `--previous-binary`, this release runs first, and its archiver wrote segments of version 2.

**Fix.** Below the stop for protocol 4 the archiver only reads the manifest and lists the segments. It writes no segment, scrubs nothing and prunes nothing.

**Cost.** A node that stays below the stop without `--previous-binary` archives nothing. It does not vote either.

**Test.** `TestSuspendedWriterWritesNoSegmentAndPrunesNothing`.
