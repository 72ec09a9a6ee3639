# A full file system under the signer mark stopped the validator

- **Found by** a model tester of this round's fixes.
- **Symptom.** It halted within 10 s, and the status blamed the data disk. No release has this.
- **Cause.** The regular replacement of the file released the open one first, and needs space.
- **Fix.** If the replacement fails and the path still names the open file, the slot is written in place, and the replacement is tried again after 10 s.
- **Cost.** Meanwhile only the witnesses expose a backup that is written into the file. The first write after a start still needs space, as in 0.5.0.
- **Test.** `TestMarkIsWrittenInPlaceIfItsFileCannotBeReplaced`.
