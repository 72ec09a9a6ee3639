# A damaged receipt set took new receipts

- **Found by** a model tester, as a lead; then reproduced on real processes.
- **Symptom.** With one bit flipped at 17 of 24 offsets of a set, `transfer submit --receipt-set` paid and exited with 0. The resulting set, with the new receipts, proved nothing.
- **Cause.** The command decoded the existing set and checked its Merkle proofs, but no certificate or epoch proof.
- **Fix.** It verifies the set from the genesis before it sends anything, and again before it replaces the file. The second pass skips the signatures that the first has checked.
  `ReceiptSetBuilder.VerifyAndAddSet` gives Go programs the same check.
- **Not chosen.** Dropping the damaged blocks would delete receipts that one corrected bit restores. `receipt export` still reads the intact ones.
- **Cost.** About 2 ms for each block of the existing set, before the first row is sent: a run took 0.9 to 1.2 s instead of 0.1 s with a set of about 500 blocks.
- **Test.** `TestSetWithADamagedCertificateIsRefusedBeforeThePayment`. On real processes, all 24 offsets now give exit status 2.
