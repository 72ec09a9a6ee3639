# The feed repeated credits into a file that it could not read back

**Found by** a model tester of the operator's tools, on real processes.

**Symptom.** Root opened the output with mode 0600 for a feed that ran as another user. After an interrupted page, the next run exited with 0, and the file had 760 entries for 500 credits.

**Cause.** `readOutputTail` took every error for an empty file.

**Fix.** A run that continues from a cursor file fails, before it prints, if its output is a file with content that it cannot read.

**Cost.** Such a setup must grant read access, or use a new output file for each run.

**Test.** `TestCommandFailsIfItsOutputIsLost`.
