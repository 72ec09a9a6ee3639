# Rows with CR line ends became part of the header

**Found by** a model tester of the SDK and payment files.

**Symptom.** A CR file with appended LF rows paid 1 of 10 rows, and the run exited with 0.

**Cause.** CR was a line end only if the first 64 KiB had no LF.

**Fix.** Each CR without a following LF is a line end, with no detection.

**Test.** `TestLineEndsMayBeMixed`.
