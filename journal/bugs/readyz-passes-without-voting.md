# `/readyz` passed on a validator that could not vote

- **Found by** a model tester of other testers' leads, on real processes.
- **Symptom.** A validator was restored with its key from before a rotation. Rolling maintenance went on, and the chain halted.
- **Cause.** `/readyz` had a list of its own, without the check of `/readyz/voting`. That check also took a member without `validator_key_file` for a follower.
- **Fix.** `/readyz` is the conjunction of its pages, and the voting check looks at the set first. `/servingz` is unchanged.
- **Cost.** None.
- **Test.** `TestValidatorWithAnotherKeyThanItsEntryServesButIsNotReady`.
