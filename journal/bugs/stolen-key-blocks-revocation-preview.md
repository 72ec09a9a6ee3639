# A stolen key blocked its revocation

- **Found by** a model tester of reads.
- **Symptom.** With a `submit` key flooding previews, `firm set-keys` failed after 180 s, and the key went on paying.
- **Cause.** All keys of a firm were one tenant of the API's shares.
- **Fix.** Keys without the `admin` role are a second tenant, in every lane and for memory and connections. The revocation then took 1 s. Skipping an overloaded preview was rejected, because the reference check and the submission share lanes too. A tenant for each key was rejected, because a firm could multiply its share by adding keys.
- **Cost.** A firm that floods with both kinds of key gets two shares. The metrics have the second tenant under its own label.
- **Test.** `TestKeyWithoutTheAdminRoleCannotUseUpTheAdminsShare`.
