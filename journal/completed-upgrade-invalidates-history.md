# A `protocol-2` stop that 0.2.0 had passed could not be replayed

- **Found by** a model tester of earlier leads.
- **Symptom.** The node exited at that height, and `archive verify` called the intact archive invalid.
- **Cause.** Protocol 2 applied at the height of every such stop, also where a quorum had executed it in protocol 1.
- **Fix.** The replay of a committed block takes the protocol from the block's certified next context: at a start, in the archive's verification, and for past states and exports.
- **Cost.** None.
- **Limit.** Catch-up executes a block before it knows the next context, so a node below that height passes it only by state sync.
- **Test.** `TestHistoryThatPassedTheProtocol2StopInProtocol1Replays`.
- **Still open: `passed-stop-blocks-catch-up`.** `TestCatchUpPassesAProtocol2StopThatWasExecutedInProtocol1` shows that limit.
