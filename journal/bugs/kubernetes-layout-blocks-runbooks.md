# The runbooks failed with the layout of the Kubernetes manifest

- **Found by** a model tester of the runbooks, on real processes.
- **Symptom.** `recreate-signer-record` and `validator new-key` found no key. With the keys copied in, the former ignored the intact mark.
- **Cause.** The manifest names those paths only with `--set`, which these commands lacked.
- **Fix.** They and `validator set-address` take `--set`. The case was rerun with the two flags that the command now always needs.
- **Cost.** None.
- **Test.** `TestOperatorsResumeAChainThatLostItsSignerRecords` names the node key with `--set`.
