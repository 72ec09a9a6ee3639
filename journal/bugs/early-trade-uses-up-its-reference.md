# A trade that was posted before the upgrade used up its reference

- **Symptom.** Clients are replaced before the stop. Their `trade post` reached nodes of 0.4.0, which executed the unknown kind as `invalid_action`, a final result. The same file then never settled.
- **Fix.** A batch of version 2 can execute only in protocol 4, and one of version 1 may execute earlier. So the SDK signs no version 1 batch, and creates no such draft, whose action protocol 3 cannot decode.
  The result is `unknown` with `ErrNotSent`, not `refused`, because the same call succeeds after the stop.
- **Rejected.** A check in each command misses the SDK and the gateway. Asking a node for its protocol believes an answer without a proof.
- **Tests.** `TestActionOfProtocol4IsNotSignedInProtocol3`, and `.ci/upgrade.sh`.
