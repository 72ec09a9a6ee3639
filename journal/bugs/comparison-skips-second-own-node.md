# A comparison skipped the fast second own node

- **Found by** a model tester of [the survey before a comparison](first-comparison-of-nodes-fails.md), on real processes with traffic shaping. That fix caused it.
- **Symptom.** All nodes but a second own one, 50 ms away, sent at 400 kbit/s. Of 26 statements, 9 took over 20 s, and 56 s if they ran to the end, instead of 9 to 13 s.
- **Cause.** A survey ends once two thirds of the power have answered. A comparison never chose a node that had missed it, although an own node suffices alone.
- **Fix.** Own nodes keep their order whether or not they answered. One that did not may be paused, so a node that answered gets a copy too.
  Five statements took 8.5 to 11.0 s; without the fix, two of five took over 20 s.
- **Cost.** Such a comparison requests one more copy of its page.
- **Tests.** `TestFirstComparisonAsksAnOwnNodeThatMissedTheSurvey`. `TestFirstComparisonLeavesASlowOwnNodeBesideAPausedNode` also pauses a second own node.
