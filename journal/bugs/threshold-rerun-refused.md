# The rerun of a threshold that 0.3.0 had set was refused

- **Found by** a model tester of the upgrade.
- **Symptom.** `firm set-threshold` with the same arguments and reference said `refused`, although the threshold was in force.
- **Cause.** The same arguments now encode a daily threshold, which is another action.
- **Fix.** The command first looks for a result of the per-row action, as it does for [key registrations](rotation-rerun-refused.md). It reports that result, and says that a daily threshold needs a new reference.
- **Cost.** One more lookup.
- **Test.** `TestCommandsRegisterKeysOnBothSidesOfTheUpgrade`.
