# A firm could register another firm's consensus key

- **Found by** a model tester of the ledger.
- **Symptom.** A firm copied a retired key and its public proof of possession into its own rotation. The same took the key of a circulating `--add-validator` proposal, which then failed.
- **Cause.** That proof signs only the key, and a node key needed no proof.
- **Fix.** From protocol 3, a new key needs an ownership proof, in which both keys sign the name, the firm and the keys. It has no chain id, because `validator init` can precede the genesis.
- **Rejected.** A proof inside `types.Validator` would change validator sets, which earlier verifiers read. One inside the change would void the votes of proposals that are open at the upgrade,
  and `governance propose`, which is offline, would have to know the protocol. So it is a trailing field of the action, which the submitting command omits before protocol 3.
- **Cost.** One more pairing for each new key. Commands of 0.3.0 read no file with a proof, and register no key in protocol 3.
- **Genesis.** `founding assemble` refuses a repeated key, which did not protect a predecessor's firm that is no founder. A successor's registrations now hold proofs too (`TestFounderOfASuccessorRegistersNoKeyOfAnotherFirm`).
- **Test.** `TestFirmRegistersNoKeyOfAnotherFirm`, `TestOwnershipProofsStartWithProtocol3AndKeepEarlierVotes`, `TestCommandsRegisterKeysOnBothSidesOfTheUpgrade`.
