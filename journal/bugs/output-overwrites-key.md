# An output flag replaced a private key file

**Found by** a model tester of public bug reports.

**Symptom.** Five commands replaced a key file that was named as their output, and exited with 0. `account get` also exited with 0 when its standard output could not be written.

**Cause.** Each command wrote or truncated its output on its own, unread.

**Fix.** `internal/tools/outputfile` replaces only an earlier version of the same output. Commands that pay check before they submit. `cli.Run` fails after any write error on standard output.

**Other options.** A list of protected kinds (keys, genesis) would miss the next kind, so the rule lists what may be replaced.

**Cost.** A script that wrote different proofs to one name must delete the file first.

**Test.** `TestOutputsReplaceOnlyTheirEarlierVersion`, `TestCommandFailsIfItsOutputIsLost`.

**A regression.** A model tester of the fixes found `--out /dev/stdout >>job.log` refused. The process's own standard streams are now appended to.
