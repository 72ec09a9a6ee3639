# A new client stayed stuck behind its own history proofs

- **Found by** a benchmark between continents with 100 ms blocks: in one run of three, and then one of eight, most rows of one load machine timed out while the chain was healthy. No row was lost or paid twice.
- **Cause.** A batch signs only a block that is linked to the client's earlier ones. A client without receipts has gaps among its blocks, so a link needs a history proof, and callers take turns for that.
  Each linked the block that it had chosen before it waited, and did not look whether an earlier caller had linked a recent enough one. From a node 200 ms away, proofs came slower than new blocks,
  and without signatures no receipt closed the gaps. A dump showed 422 goroutines waiting for the turn. The node is the first of a shuffled list, which is why few runs had it.
- **Fix.** A caller whose turn comes takes any linked block in its range, so one proof serves a quarter of the reference window.
- **Test.** `TestSlowHistoryProofsBuildNoQueue` failed before the fix.
