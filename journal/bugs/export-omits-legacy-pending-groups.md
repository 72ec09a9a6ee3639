# An export did not list pending groups from before protocol 4

- **Found by** a model tester of the runbooks, by reading.
- **Symptom.** The successor drops such a group. Only a printed note named it, without its rows, although the runbook says that `open-instructions.jsonl` lists what is dropped.
- **Cause.** The file was written from the instructions, and those groups are in the directory.
- **Fix.** Each has a line of the kind `pending_group`, with `rows` instead of `legs`.
- **Test.** `TestOpenInstructionsIncludeAGroupFromBeforeProtocol4`.
