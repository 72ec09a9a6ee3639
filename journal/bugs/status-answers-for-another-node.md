# `zuvaro status --home` gave the report of another node

- **Found by** a model tester of the runbooks, on real processes.
- **Symptom.** Two homes had one metrics port. The command exited with 0 for the node that had failed to start.
- **Cause.** A report had only a name, and nothing compared it.
- **Fix.** A report has `node_key` and `chain_id`, and `--home` and `--devnet` refuse one that differs. The name decides if the key file is unreadable, or the node is of an earlier release.
- **Cost.** The command reads the genesis file.
- **Test.** `TestStatusRefusesTheReportOfAnotherNodeOrChain`.
