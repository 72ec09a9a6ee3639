# Two overlapping runs left a corrupt `--out`

- **Found by** a model tester of the payment files, on real processes.
- **Symptom.** Two runs of one file with 3,000 rows exited with 0. The results had 3,068 lines: a torn one, and then over 60 settled rows a second time.
- **Cause.** Each run emptied the file at its start, and wrote from offset 0 at its end. The tail of the longer text stayed.
- **Fix.** `outputfile.Rewrite` empties and writes the file under a record lock, so it holds the output of the run that wrote last. Every output that replaces an empty file uses it too.
  In `--receipts`, a run that found another's incomplete file wrote into it; it now renames a new file over it.
- **Not chosen.** Renaming the results needs a writable directory, and changes the file's owner and mode. Without emptying at the start, a killed run would leave the results of another payment file.
- **Cost.** A run waits up to a minute for another that is writing, and then fails.
- **Tests.** `TestRunReplacesTheResultsThatAnOverlappingRunHasWritten`, `TestReceiptIsNotMixedWithThatOfAnOverlappingRun`. The first case passed 9 of 9 times.
