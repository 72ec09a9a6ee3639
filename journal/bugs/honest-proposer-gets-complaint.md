# An honest, timely proposer got a quorum's complaint

**Found by** the simulator, in about one seed in 50,000.

**Symptom.** With faulty relays or two faulty proposers in a row, enough honest validators complained for the faulty ones to demote an honest firm.

**Causes.**

1. A voter whose parents deliver nothing asks two of them, then the proposer for the slice's keys, and then for its batches. That takes up to four round trips, and the deadline allowed one.
2. Only the proposer of round 0 hurried to get a withheld parent, and was given time for it. If that round's proposer was faulty too and ended its round at once, the proposer of round 1 had neither.

A third cause, a voter that lags, is in [block-omits-timely-batch.md](block-omits-timely-batch.md).

**Fix.** With a proposal in hand, the deadline allows four round trips, and still at most six. The rules for a lagging proposer apply to rounds 0 to 2. Their extra time still counts from the start of the height, so false claims in several rounds gain no more than in one.

**Other options.** Three round trips failed the test at 200 ms, because a root waits a round trip for each parent. Asking the proposer sooner was not built: every validator of a distant site would do so whenever its parents were themselves waiting.

**Cost.** A round whose proposer withholds a slice, or splits the voters, lasts three round trips longer.

**Tests.** `TestVoterThatMustPullABlockFromItsProposerDoesNotComplain`, `TestProposerOfRoundOneThatLacksTheParentGetsItsManifestAndMoreTime`, `TestProposerOfALaterRoundAsksEveryPeerThatIsAheadAtOnce`.

## A proposer that had already committed

After those fixes, 1 of the seeds 1 to 60,000 still failed: 44674 at `41f298b`.

**Cause.** A faulty proposer spread its block over most of round 0. As a collector it showed the commit certificate to one validator, from which the proposer of round 1 got it.
The others timed out and reported their locks to that proposer. It ignored reports of a height that it had left, and answered their probes, so they waited and complained.

**Fix.** A lock report is answered with the certificates that its sender lacks. A proposer that learns of an earlier round's commit during its own round sends the certificate to everyone.
A validator that has a commit certificate does not complain. Neither step adds a message to a height that round 0 decides everywhere.

**Test.** `TestProposerThatHasCommittedTheHeightGetsNoComplaint` scripts both orders. It replaces the test that replayed the seed, which passes with the fix.
