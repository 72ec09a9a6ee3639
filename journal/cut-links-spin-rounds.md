# Two cut links stopped the chain, and its rounds spun

- **Found by** a model tester of the core, on real processes. Release 0.3.0 has it too.
- **Symptom.** With four validators and the links 0-1 and 2-3 cut, no block committed, and the height passed 5,200 rounds in two minutes.
- **Cause.** The validator without a link to the proposer times out at once. Two others then subtracted it and their own unlinked peer, saw no quorum left, and timed out too.
  Only a committed block shows that an unlinked validator runs, so that never ended.
- **Fix.** Once a node has ended six rounds of a height for lack of a quorum, it no longer subtracts unlinked validators. The proposer's linked quorum then decides.
- **Rejected**, by reasoning. The signers of a timeout certificate need not include the unlinked peer, because a node can build each one from the votes of its own links.
- **Result.** The tester's case commits 22 heights in 22 s, against none. In the simulation, 300 random sets of cut links among 4 to 13 validators, some stopped, kept the full pace.
- **Cost.** Each height loses several short rounds until blocks list the unlinked validators' confirms. After six such rounds of one height, a round that lacks a quorum because of stopped validators waits for its timer.
- **Test.** `TestChainCommitsWhileEveryValidatorLacksSomeLinks` failed before the fix, with 4, 9 and 16 validators.
