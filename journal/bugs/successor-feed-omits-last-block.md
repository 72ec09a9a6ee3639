# A successor took over a payment that no feed delivered

- **Found by** a model tester of the operator's tools.
- **Symptom.** Half of the power was lost between the commit and the confirm of a block. The successor's balance had a credit of 5,000.00 that neither chain's feed delivered, and the export said nothing.
- **Cause.** A feed waits for the confirm certificate of a block with entries, which a chain without a quorum never collects. The export took over the block, and ignored its certificate.
- **Fix.** The export ends each firm's feed: `FIRM.last-entries.csv` has, in the format of `feed --details`, the entries from the first block whose certificate the node lacks, and always those of the last block. A consumer books those at or after its last cursor, so it books each once whether or not the old feed delivers them. Each founder derives the file from its own node.
- **Rejected.** Discarding the block: the survivors have signed their confirms, so a lost node may have collected the certificate and acknowledged the payment. Letting the old feed deliver on the commit certificate alone: its nodes cannot know that a successor has chosen this branch, and every verifier would need a second kind of proof. Entries in the successor's feed: they have no position or receipt there.
- **Limit.** Such an outcome still has no receipt, because the signatures for one do not exist. The old chain's statement and the successor's reference file show it. A receipt from fewer signers than a quorum would let a faulty minority forge one, and the block was never acknowledged.
  `TestLastBlockOfAChainThatLostItsQuorumGetsAReceipt` is the expected failure.
- **Case.** Its check was adapted to count the export's file as a fourth source, which its own expectation allows.
- **Test.** `TestExportEndsEachFeedWithItsLastBlock`, `TestLastEntriesStartAtTheFirstUnconfirmedBlock`.
