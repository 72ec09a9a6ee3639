# The rerun of a key registration was refused on a chain of 0.3.0

- **Found by** a model tester of the upgrade.
- **Symptom.** `validator rotate` and `governance submit` settled in protocol 2, and the identical rerun got `refused`.
- **Cause.** The first run omitted the ownership proof, because the preview said `invalid_action`. For a used reference it says otherwise, so the rerun had another payload.
- **Fix.** The command first looks for a result of the payload without proofs. That costs one more lookup.
- **Limit.** A submission that spans the stop executes in protocol 3 without its proof. It fails, says so, and needs a new reference.
- **Test.** `TestCommandsRegisterKeysOnBothSidesOfTheUpgrade`.
