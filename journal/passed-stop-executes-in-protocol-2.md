# A lying source can make a node execute a passed stop in protocol 2

**Found by** the model that [made catch-up pass such a stop](completed-upgrade-invalidates-history.md); reproduced in the simulator.

**Symptom.** A chain has passed a `protocol-2` stop on 0.2.0, in protocol 1. A node below the stop hears only from a peer that offers the stop's block as its last, with
a next context of protocol 2. The node executes it in protocol 2, and then accepts no later block of the honest peers. Its data must be erased.

**Cause.** The block and its commit certificate are the same in both protocols. Only a later certificate covers the next context.

**Fix.** A chain that has just upgraded may need this node for every later certificate, so the node cannot wait for one. Without one, both consensus and catch-up
now commit that block only once a quorum, the node included, says that it is just below the block or has executed it in protocol 2. After a quorum has executed it in
protocol 1, no such quorum exists. The survey uses status requests and block downloads, which every release answers.

**Cost.** One more round trip at that height, and a download of its block from validators that have committed it first.

**What remains.** By reading, a node of this release that asks in the moment in which a quorum of 0.2.0 has certified the block but not yet stored it can still select protocol 2.

**Tests.** `TestLyingSourceDoesNotSelectProtocol2AtAPassedStop`, `TestLyingSourceDoesNotSelectProtocol2AtAStopThatIsTheLastHeight`, `TestConsensusCommitsAProtocol2StopOnlyAfterTheSurvey`.
