# A lying source can make a node execute a passed stop in protocol 2

**Found by** the model that [made catch-up pass such a stop](completed-upgrade-invalidates-history.md); reproduced in the simulator.

**Symptom.** A chain has passed a `protocol-2` stop on 0.2.0, in protocol 1. A node below the stop hears only from a peer that offers the stop's block as its last, with
a next context of protocol 2. The node executes it in protocol 2, and then accepts no later block of the honest peers. Its data must be erased.

**Cause.** The block and its commit certificate are the same in both protocols. Only a later certificate covers the next context.

**Fix.** A chain that has just upgraded may need this node for every later certificate, so the node cannot wait for one. Without one, both consensus and catch-up
now commit that block only once a quorum, the node included, says that it is just below the block or has executed it in protocol 2. After a quorum has executed it in
protocol 1, no such quorum exists. The survey uses status requests and block downloads, which 0.3.0 answers too.

**Cost.** One more round trip at that height, and a download of its block from validators that have committed it first.

**What remains.** An honest validator can say that it is just below the block, and later execute it in protocol 1. Release 0.2.0 cannot give that answer: its links have
another version, and a node of this release among three of 0.2.0 only counted failed handshakes. So the validator must answer with a later release, and then
return to 0.2.0 and pass the stop there. At the time of the survey, the node sees exactly what it sees in a regular upgrade, in which the chain may need its confirm.

| Attempt | Result |
|---|---|
| Built: count only the validators that have executed the block in protocol 2 | The expected failure ended, but no validator of a regular upgrade could be the first, so the chain never passed its stop (`TestConsensusCommitsAProtocol2StopOnlyAfterTheSurvey`) |
| Not built: undo the block once a certificate shows protocol 1 | It replaces a synced commit, which the store refuses, and a validator may have signed the confirm of protocol 2 already |

**Tests.** `TestLyingSourceDoesNotSelectProtocol2AtAPassedStop`, `TestLyingSourceDoesNotSelectProtocol2AtAStopThatIsTheLastHeight`, `TestConsensusCommitsAProtocol2StopOnlyAfterTheSurvey`.
`TestSurveyBeforeAQuorumStoresTheStopDoesNotSelectProtocol2` is expected to fail.

**The open part ended** with [the upgrade to protocol 4](../protocol-4-switch.md#what-a-check-beforehand-made-possible), which also replaced some of these tests.
