# A `protocol-2` stop that 0.2.0 had passed could not be replayed

- **Found by** a model tester of earlier leads.
- **Symptom.** The node exited at that height, and `archive verify` called the intact archive invalid.
- **Cause.** Protocol 2 applied at the height of every such stop, also where a quorum had executed it in protocol 1.
- **Fix.** The replay of a committed block takes the protocol from the block's certified next context: at a start, in the archive's verification, and for past states and exports.
- **Second fix.** Catch-up executed that block before it knew the next context, so a node below it needed state sync. It now waits for the block's confirm certificate or the next
  block, and takes the protocol from there. A source's unsigned claim never selects protocol 1.
- **Cost.** If that block is the last one known and has no confirm certificate, the node [first asks a quorum](passed-stop-executes-in-protocol-2.md).
- **Tests.** `TestHistoryThatPassedTheProtocol2StopInProtocol1Replays`, `TestCatchUpPassesAProtocol2StopThatWasExecutedInProtocol1`,
  `TestLastBlockAtAProtocol2StopIsNotExecutedInAnotherProtocol`, `TestChainThatHasJustPassedTheProtocol2StopGetsItsQuorumFromALateValidator`.
