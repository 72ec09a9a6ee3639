# The validator of a suspended firm went on receiving every transfer

**Found by** a model tester of the operator's tools, on real processes.

**Symptom.** Five epochs after its firm's suspension, a validator still got links and every block. The same firm's follower was disconnected.

**Cause.** Nodes admitted the whole roster, for the validators that wait for their first epoch. A suspension leaves the roster as it is.

**Fix.** Only the roster entries of active firms are admitted. Validators of the previous, current and next set keep their links.

**Cost.** A suspended firm uses other firms' nodes, and so needs two other firms, like any firm without a node. In a consortium of two it can no longer change its keys. Its validators start to catch up only at its reinstatement, as new ones do at their admission.

**Test.** `TestValidatorOfASuspendedFirmIsNoPeerUntilItsReinstatement`.
