# A receipt set stored the epoch proofs once for each run

- **Found by** a model tester of the receipt tools, in a set with 227 commit proofs.
- **Symptom.** Fifteen runs in one epoch left 15 commit proofs. On a chain whose proof has 265 kB, about 8,000 runs would fill the 2 GiB of a set.
- **Cause.** The builder grouped blocks by the address of their commit proof, and each run had its own.
- **Fix.** It groups them by the epoch and the bytes of the epoch proofs. The next run merges those of an older set.
- **Cost.** One hash for each commit proof. The format is unchanged.
- **Test.** `TestManyRunsStoreTheEpochProofsOfAnEpochOnce`.

## Exported receipts with other bytes

The tester also saw 3 of 40 exported receipts differ from the files of `--receipts`. On four validators, 60 of 60 were equal when one run wrote both,
and 32 differed after a rerun had written only the set: in the `signers` and `signature` of a certificate, and in nothing else.

That was not changed. Any quorum certifies a block, and nodes hold different ones, so two answers for one row can differ with or without a set.
Two runs that share no file could get equal bytes only if the validators agreed on one certificate, which would take a further height.
