# Disk replacements that waited for `/readyz` and `zuvaro status` destroyed history

**Found by** a model reviewer of the documents; a model tester showed it on real processes.

**Symptom.** Four validators lost their disks one after another, each after all checks had passed. Every node then lacked about 1,600 heights,
no index covered the chain, and new payments ended as `unknown`. The checks still passed.

**Cause.** A wiped node votes after a state sync, long before its backfill ends. Only the backfill and one gauge read the missing heights.

**Fix.** `/readyz` fails, and `zuvaro status` raises an alarm, while the node lacks a height that is not in its archive. After 30 s without a
backfilled height the alarm says that no peer supplies them. Probe answers carry the same fact, so every node lists the backfilling validators, and
raises an alarm once they hold a third of the power, which faulty ones cannot fake. `/servingz` is the former `/readyz`, for load balancers.

**Not chosen.** Not voting during the backfill: the copies are lost all the same.

**Cost.** `/readyz` fails for the whole backfill. A probe gets two answers, one of which earlier releases can decode.

**Tests.** `TestNodeThatLacksHeightsServesButIsNotReady`, `TestReportGivesTheCauseOfMissingVotesAndHistory`, `TestBackfillIsStalledOnlyWithoutProgress`.
