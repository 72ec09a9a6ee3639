# A removed validator got a wrong diagnosis

- **Found by** a model tester of the operator's tools.
- **Symptom.** A validator that was convicted and removed while it was stopped raised no alarm after its restart, and `status` blamed its links and firewall.
- **Cause.** An epoch after its removal, its peers refuse its node key, so it never gets the blocks that convict it. The diagnosis treated a refusal like an unreachable peer.
- **Fix.** The network records which peers have refused the key after authenticating themselves. If they hold over a third of the power and the node is stalled,
  `status` says so, and a validator raises an alarm.
- **Limits.** The node has no proof, so it lists the possible causes, and `zuvaro_validator_named` stays 0. A new validator can log the alarm until lagging peers have read its epoch proofs.
- **Tests.** `TestValidatorThatWasRemovedWhileStoppedReportsTheRefusalOfItsKey` failed before the fix, on real processes. `TestRefusalOfTheOwnKeyIsReportedUntilThePeerAdmitsIt` covers the network.
