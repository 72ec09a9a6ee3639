# The rerun of a key registration was refused on a chain of 0.3.0

- **Found by** a model tester of the upgrade.
- **Symptom.** `validator rotate` and `governance submit` settled in protocol 2, and the identical rerun got `refused`.
- **Cause.** The first run omitted the ownership proof, because the preview said `invalid_action`. For a used reference it says otherwise, so the rerun had another payload.
- **Fix.** The command first looks for a result of the payload without proofs. That costs one more lookup.
- **Test.** `TestCommandsRegisterKeysOnBothSidesOfTheUpgrade`.

## A submission that spanned the stop

- **Symptom.** It executed in protocol 3 without its proof, got `invalid_action`, and needed a new reference.
- **Cause.** The command chose the payload once. On a quiet chain the batch stayed valid across the stop; on a busy one it expired, and the SDK signed the same payload again.
- **Fix.** Protocol 3 expires a registration without a proof whose checked height is below the stop. The command gives the SDK both payloads,
  and each signing takes that of the protocol which the reference check reported.
- **Rejected.** Accepting such a batch without a proof: a firm could backdate the registration of another firm's key for one more window.
- **Cost.** One more rule of protocol 3, and the field `Action.Protocol3Payload`. Where no quorum agrees on the protocol, the SDK still signs the older payload.
- **Tests.** `TestRegistrationWithoutProofThatWasSignedForProtocol2ExpiresAtTheStop`, `TestActionThatTheUpgradeExpiresIsSignedAgainWithItsProtocol3Payload`,
  and on real processes `TestKeyRotationWhoseSubmissionSpansTheUpgradeSettles`.
