# A firm can register another firm's consensus key (open)

- **Found by** a model tester of the ledger.
- **Symptom.** A firm copied a retired key and its public proof of possession into its own rotation. The same takes the key of a circulating `--add-validator` proposal, which then fails.
- **Cause.** The proof signs only the key, and a node key needs no proof.
- **Why it is open.** Which rotations are valid is a rule of execution. A check in the commands would not bind a faulty firm.
- **Needed.** In the next protocol, the consensus key and the node key each sign the chain id, the firm, the name and the other key.
- **Test.** `TestProofOfPossessionHoldsOnlyForItsOwner`, which is expected to fail.
