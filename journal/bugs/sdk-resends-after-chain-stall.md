# A stall of the whole chain made the SDK send copies to further nodes

**Found by** the study of the [collapse after an outage](../outage-recovery.md).

**Symptom.** After 7 s without a quorum, 8,816 and 3,829 of 900,000 rows were sent to a second node, although the first held them.

**Cause.** Three timeouts counted the stall against the entry node. The first blocks after it lacked most of the backlog, which read as an omission. A node's own timeout of 30 s moved the batches on.
And while all nodes were silent, a request went to a further one every few seconds.

**Fix.** The client calls the chain stalled when no probed node has shown a block for the receipt timeout. A batch's wait starts again at the end of such a stall, and its order among others proves nothing.
A request that the node ends during one returns to that node. A silent request is repeated only if some node passes its probes, or after 15 s.
One silent node now starts a probe of every operator, so that a whole site is found silent in one step.

**Cost.** A node that withholds batches from before a stall keeps them for 2.5 s after it, and for up to 10 s while the firm's other receipts arrive. A node that fails its probes is left as fast as before.

**Tests.** `TestStallOfTheChainIsNoOmissionOfTheEntryNode`, `TestRequestsThatOutlastAStallOfTheChainReturnToTheirNode`, `TestSilentRequestIsRepeatedLateWhileEveryNodeIsDown`, `TestSilentNodeStartsAProbeOfEveryOperator`.

**Not shown on real processes.** In three later alternating pairs of the same outage, neither client had more than 2 such rows, and no run was long enough for the other two timeouts.
