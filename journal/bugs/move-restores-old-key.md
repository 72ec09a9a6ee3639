# A new address reverted a key rotation

- **Found by** a model tester of the runbooks.
- **Symptom.** After a lost disk, `validator set-address` and `rotate` registered the genesis key again, and the validator stopped voting.
- **Cause.** Without `validator.json` the command started from the genesis, and never compared the key with the home's. `new-key` reverted an address likewise.
- **Fix.** The key always comes from the home. The home does not know the registered address, so `rotate` refuses to change both the key and the address without a flag.
- **Cost.** New keys on a new host need `--change-key-and-address`.
- **Test.** `TestOutdatedValidatorFileRevertsNeitherKeyNorAddress`.
