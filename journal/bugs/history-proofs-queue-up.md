# A new client stayed stuck behind its own history proofs

- **Found by** a benchmark between continents with 100 ms blocks: in one run of three, and then one of eight, most rows of one load machine timed out while the chain was healthy. No row was lost or paid twice.
- **Cause.** A batch signs only a block that is linked to the client's earlier ones. A new client has gaps among its blocks, so a link needs a history proof, and callers take turns for that.
  Each linked the block that it had chosen before it waited, and did not look whether an earlier caller had linked a recent enough one.
  Dumps showed 236 and then 422 goroutines at the turn, nearly all after a reference check, and its holder in a request for a proof.
- **Wrong guess:** that a distant node at the head of the shuffled list is enough. One run that forced the furthest had no queue, so what starts it in a given run is not known.
- **Fix.** A caller whose turn comes takes any linked block in its range, so one proof serves a quarter of the reference window.
- **Test.** `TestSlowHistoryProofsBuildNoQueue` failed before the fix.
