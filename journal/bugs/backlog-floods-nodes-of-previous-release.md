# While half of the nodes run 0.5.0, the backlog of an outage barely drains

**Found by** [the runs of the credit](../credit-and-pacing.md#results), and traced by a model fixer.

**Steps.** 8 validators share four uplinks of 10 Mbit/s, at 6,000 transfers a second with 5% in groups. The nodes of two hosts run 0.5.0. Three validators are paused from second 10 to 30, which leaves no quorum.

**Cause.** A node of 0.5.0 keeps its cold window in a stall, and the SDK follows the highest window that a node names. So the paused firms' whole backlog entered at those nodes: up to 308,000 work, against 40,000 among nodes of this release.
Its attestation requests and copies filled their own uplinks. No other node can prevent that.

**Fix.** The SDK keeps a credit of its own. Once the chain stalls, a busy firm sends only 1,024 work more than it has in the network. Each timely receipt adds its work, so the credit can double in a round trip, and it ends 20 s after the stall.

| Nodes | SDK | Transfers a second, from 10 to 40 s after the return, for each run |
|---|---|---|
| All 0.5.0 | 0.5.0 | 900 |
| Half | Before | 3,500; 6,600 |
| Half | Now | 8,900; 8,400 |
| None | Now | 8,700, with the backlog gone after 35 s |

Up to five runs shared six cores. **Clients of 0.5.0 still flood nodes of 0.5.0,** as in that release; upgrade either.

**Cost.** Within 20 s of a stall, a firm that was busy before it can at most double its rate in a height.

**Test.** `TestBacklogOfAStallWaitsInTheClientWhateverTheNodesClaim`.
