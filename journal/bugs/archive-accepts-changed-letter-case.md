# `archive verify` accepted a changed letter case in a JSON member name

- **Found by** a model tester of the operator's tools, on real processes.
- **Symptom.** After one flipped bit in `archive.json` or `genesis.json`, the archive was `valid`, although `zuvaro verify` refused that genesis.
- **Cause.** `encoding/json` ignores the case of member names, and the checksum and the chain id cover only the decoded values.
- **Fix.** Both readers require lower-case names, so the verification fails and the node repairs the object.
- **Rejected.** Comparing the bytes with a new encoding: it would depend on the member order and white space of the release that wrote the object.
- **Cost.** Both objects are parsed twice.
- **Test.** `TestVerifyFindsAChangedLetterCase`.
