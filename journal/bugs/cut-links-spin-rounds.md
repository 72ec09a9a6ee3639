# Two cut links stopped the chain, and its rounds spun

- **Found by** a model tester of the core, on real processes. Release 0.3.0 has it too.
- **Symptom.** With four validators and the links 0-1 and 2-3 cut, no block committed, and the height passed 5,200 rounds in two minutes.
- **Cause.** The validator without a link to the proposer times out at once. Two others then subtracted it and their own unlinked peer, saw no quorum left, and timed out too.
  Only a committed block shows that an unlinked validator runs, so that never ended.
- **Fix.** Once a node has ended six rounds of a height for lack of a quorum, it no longer subtracts unlinked validators. The proposer's linked quorum then decides.
- **Rejected**, by reasoning. The signers of a timeout certificate need not include the unlinked peer, because a node can build each one from the votes of its own links.
- **Result.** The tester's case commits 22 heights in 22 s, against none. In the simulation, 300 random sets of cut links among 4 to 13 validators, some stopped, kept the full pace.
- **Cost.** Each height loses several short rounds until blocks list the unlinked validators' confirms. After six such rounds of one height, a round that lacks a quorum because of stopped validators and timeouts waits for its timer.
- **Test.** `TestChainCommitsWhileEveryValidatorLacksSomeLinks` failed before the fix, with 4, 9 and 16 validators.

## The limit slowed the recovery from a crash loop

- **Found by** a model tester of this fix, which caused it.
- **Symptom.** One of four validators was down, and a second crashed six times, each time just after its fenced round. The next commit came 8.1 s after its last start, instead of 1.5 s.
- **Cause.** The fenced rounds used up the limit. The stopped validator then counted as running, so the next fenced round waited for its decision timeout.
- **Fix.** The limit does not apply if the running validators that have not abstained are no quorum. Cut links alone cause no abstention.
- **Rejected**, by reasoning. Lifting the limit in every round with an abstainer would let one recovering validator lift it for nodes that still have links to a voting quorum.
- **Result.** On real processes, 1.5 s after 7 crashes and 1.9 to 2.0 s after 20. With the two cut links, 57 heights commit in 57 s.
- **Cost.** Past the limit, a fenced round ends only once the abstention has arrived. Without any limit, the recovery from 20 crashes took 1.5 s.
- **Tests.** `TestChainResumesSoonAfterACrashLoop` failed before the fix, from six crashes on. `TestChainCommitsWithCutLinksWhileAValidatorAbstains` guards against a new spin, and passed before too.
