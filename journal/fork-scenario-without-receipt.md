# `scenario equivocation` found no transfer in its fork block

**Found by** a model tester of the known bugs, once, on a starved machine.

**Symptom.** "height 62 has 0 outcomes, so none has index 0".

**Cause.** Only the second side had a transfer of its own. The first relied on the load, which lasts a fixed time and so can end before the fork. The failure did not record its side, so this cause is from reading.

**Fix.** The first side has a batch too, which is valid only from the fork's height on.

**Test.** `TestScenariosKeepThePromises/equivocation`, `amnesia` and `fork-descendants`.
