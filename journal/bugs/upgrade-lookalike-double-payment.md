# A file that was rerun right after the upgrade paid twice

- **Found by** a model tester of the runbooks.
- **Symptom.** `000123` of protocol 1 paid again as `123`, while the index still lacked the last heights before the stop.
- **Cause.** The reference window extended the index's range, but finds only identical references in heights of protocol 1. Admission also left uses above the checked height to execution, which has the same gap.
- **Fix.** The window extends no range over such heights, and `CheckReferences` waits until the index has them. Admission checks up to the last of them whatever the
  checked height, and leaves a use to execution only if the window really has it.
- **Cost.** After the upgrade, payments wait until an index has reached the stop.
- **Test.** `TestLookalikeOfAUseInProtocol1IsNotAdmitted`.
