# A lying source can make a node execute a passed stop in protocol 2

**Found by** the model that [made catch-up pass such a stop](completed-upgrade-invalidates-history.md); reproduced in the simulator. **Open.**

**Symptom.** A chain has passed a `protocol-2` stop on 0.2.0, in protocol 1. A node below the stop hears only from a peer that offers the stop's block as its last, with
a next context of protocol 2. The node executes it in protocol 2, and then accepts no later block of the honest peers. Its data must be erased.

**Cause.** The block and its commit certificate are the same in both protocols. Only a later certificate covers the next context.

**Why it is open.** A chain that has just upgraded may need this node for every later certificate, so the node cannot wait for one:
`TestChainThatHasJustPassedTheProtocol2StopGetsItsQuorumFromALateValidator`. Catch-up could wait until a quorum has reported no later block. That was not built: by
reading, a faulty validator can give the same block and certificate to consensus, which commits them as in any upgrade. A whole fix makes every commit of that height
wait for such a quorum, on every chain that upgrades.

**Test.** `TestLyingSourceDoesNotSelectProtocol2AtAPassedStop` is expected to fail.
