# A data directory of another branch overrode the signer mark

- **Found by** a model tester of forks, on real processes.
- **Symptom.** After a fork, an operator replaced a lost `data/` with a copy from the firm's other validator. The node confirmed a height of the other branch, and valid evidence named it.
- **Cause.** A signer record above the mark replaced the mark, although nothing ties a record to its key. The signer then knew nothing of the marked context.
- **Fix.** The two are merged. The record gets the mark's jumps and, unless the stored chain leads from the marked context to it, that context as a further jump. It is refused if the signer could not have made that jump: for its time, or for a handover. The refusal of a record on another branch than the log now names the remedy.
- **Cost.** One read of a commit at the start.
- **Test.** `TestRecordAboveTheMarkKeepsTheMarkedContextOfAnotherBranchAsAJump`.
