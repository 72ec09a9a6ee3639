# `scenario equivocation` found no transfer in its fork block

**Found by** a model tester of the known bugs, once, on a starved machine.

**Symptom.** "height 62 has 0 outcomes, so none has index 0".

**Cause.** Only the second side had a transfer of its own. The first relied on the load, which lasts a fixed time and so can end before the fork. The failure did not record its side, so this cause is from reading.

**Fix.** The first side has a batch too, which is valid only from the fork's height on.

**Test.** `TestScenariosKeepThePromises/equivocation`, `amnesia` and `fork-descendants`.

**Still open on a starved machine.** With that batch, `equivocation`, `fork-descendants`, `lunatic` and `withholding` passed ten times in a row on 20 shared cores
under a load average of about 70. With all scenarios at once on four cores (`-parallel 16`), one of two runs failed: `fork-descendants` and `amnesia` had an
empty block on the first side, and `forward-lunatic` took 10.06 s against 10 s. Not traced. The batch may reach a starved proposer after its cut, or the
block may be the empty one of round 4.
