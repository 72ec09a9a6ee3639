# Budgets kept an entry for every peer since the start

**Found by** a model's reading of each long-lived map of a node.

**Symptom.** None was observed. Each follower key or former validator left a few hundred bytes, and the overlay visited all of them at every update.

**Fix.** Consensus, the inboxes, the mempool, the broadcast service and the overlay remove an entry once it equals a new one. A distrust is forgotten 16 minutes after its end.

**Tests.** A `TestFormerPeer…` test in each of those packages.
