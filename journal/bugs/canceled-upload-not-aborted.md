# A stop of the writer left the parts of an upload in the bucket

**Found by** a model tester of storage, by reading.

**Symptom.** The parts stayed, and were billed, until a rule of the bucket removed them.

**Cause.** The request that aborts the upload used the canceled context.

**Fix.** It has its own timeout of 2 s. A killed writer still leaves its parts.

**Cost.** A stop can take 2 s longer.

**Test.** `TestCanceledUploadIsAborted`.
