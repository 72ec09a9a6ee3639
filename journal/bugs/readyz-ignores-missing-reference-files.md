# `/readyz` passed without the predecessor's reference files

- **Found by** a model tester of the runbooks, on real processes.
- **Symptom.** Each validator of a successor was restarted without its `*.references`, and passed. After the last one, no firm could pay.
- **Cause.** Only the text of an alarm looked at those files.
- **Fix.** `/readyz/references` fails without the files of the node's own firm or, if it has none, of any indexed firm. That includes an undeclared origin.
- **Cost.** None.
- **Test.** The test of a successor without a reference file, in `compatibility_test.go`.
