# A committed offense of two confirms was called expired

- **Found by** a model tester of the fix for [unread cases](unread-case-called-expired.md).
- **Symptom.** A second proof of an offense of two confirms was `committed` before its expiry, and `expired` after it.
- **Cause.** The committed log indexed its blocks by the heights of their statements, but two confirms conflict at the next height.
- **Fix.** The index has the heights of the conflicts.
- **Cost.** None measured.
- **Test.** `TestOffenseOfTwoConfirmsIsCommittedBeforeAndAfterItsRemoval`.
