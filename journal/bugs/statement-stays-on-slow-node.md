# A statement stayed on a node with a slow link

- **Found by** a model tester of [the fix for slow downlinks](slow-downlink-statement-never-finishes.md), on real processes with traffic shaping.
- **Symptom.** With only the own node at 400 kbit/s, 30,000 entries took 57 s instead of 11 s.
- **Cause.** Adapted pages stay below 4 s, so none reached the 8 s after which a slow download asks a further node. The feed had the same fault.
- **Fix.** The 8 s count across consecutive slow pages. The next page also goes to one further node, a different one each time. If other nodes
  complete it sooner than the previous rate would, the slow node is avoided for a minute. The statement then took 9.1 s, and 10.4 s at 300 kbit/s.
- **Failed attempts.** Waiting for the adaptive hedge delay: it grows with the slow pages, and the statement still took 57 s. Counting any overtaking,
  however late: on a full downlink of 200 kbit/s, one run took 84 s and 2.1 MB, probably because a copy starved the original.
- **Cost.** On that downlink, 10,000 entries take 38 to 41 s and up to 1.04 MB (four runs), instead of 38 s and 0.94 MB.
- **Tests.** `TestPagedReadLeavesASlowOwnNode`, `TestPagedReadRequestsFewCopiesIfAllNodesAreSlow`.
