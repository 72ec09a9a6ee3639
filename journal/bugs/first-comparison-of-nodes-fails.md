# The first comparison with a slow own node failed

- **Found by** a model tester of [the comparison of nodes](statement-stays-on-slow-node.md), on real processes with traffic shaping.
- **Symptom.** With the own node at 400 kbit/s, 30,000 entries took 26 s instead of 10 s if the client had three endpoints, and 26 to 59 s if another node was paused.
- **Cause.** The first answer of another firm waits for a survey. Without the paused node or the slow one, whose status waited behind its page, that took longer than the page.
  A comparison could also choose the paused node. Each failure doubled the time until the next.
- **Fix.** The survey precedes the comparison, which prefers the nodes that answered it. Nine runs, with three endpoints, seven, or each other node paused, took 8.9 to 10.5 s.
- **Cost.** Beside a silent node, a comparison can delay its page by the survey's timeout of 1 s.
- **Test.** `TestFirstComparisonLeavesASlowOwnNodeBesideAPausedNode`.
- **No bug.** A feed on a downlink of 1 Mbit/s seemed to hang once its own node was paused. It then needs each page from two to four other firms.
  5,000 entries took 27 to 29 s and 3.3 to 3.6 MB with the own node, and 74 to 131 s and 6.7 to 13.0 MB in four runs without it.
