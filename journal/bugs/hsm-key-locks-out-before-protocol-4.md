# A firm with its keys in an HSM could not sign before protocol 4

- **Found by** a model tester of HSM keys.
- **Symptom.** After `firm set-keys` on a chain of 0.4.0, neither a payment nor the change back could be signed.
- **Cause.** A batch of version 1 has no nonce, and a token cannot randomize its signature, so signing was refused: two submissions could have had the same salts, which decide `IsRepeat`.
- **Fix.** The key signs. Such an entry counts as a repeat unless its entry node says that this call submitted the batch first, as for a draft.
- **Cost.** Before the stop, a first submission that was sent again can have `IsRepeat`. It executes once.
- **Test.** `TestExternalKeyPaysOnceInProtocol3`.
