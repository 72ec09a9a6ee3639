# `--receipts` replaced the receipts of another chain

**Found by** a model tester of the SDK and payment files.

**Symptom.** A second chain with the same receipts directory replaced 57 of 60 receipts.

**Cause.** The name holds only height and index, and the file was replaced unread.

**Fix.** A file is replaced only by the same receipt, or if it is not whole JSON, as after a crash. Otherwise the receipt gets a numbered name, which `--out` gives. So both receipts of a fork are kept too.

**Other options.** Refusing the directory beforehand would read every file in it at each run, and could not foresee a fork.

**Test.** `TestReceiptsDirectoryKeepsAnotherProofOfThePosition`.
