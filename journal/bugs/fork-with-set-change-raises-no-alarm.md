# A fork raised no alarm once the branches had different validator sets

**Found by.** A model tester of accountability.

**How it showed.** A node rejoined peers on another branch after a retirement on its own. It called their data invalid, raised no alarm, and
never caught up.

**Cause.** Tips and epoch proofs of the other branch fail under the node's own sets, like forged ones. The node never asked for the earlier
cutoffs, which would have verified.

**Fix.** Any tip or epoch proof that fails, any refused block, and any lower tip that differs from the stored commit starts a search of that
peer (`blocksync/fork_search.go`). It bisects the cutoff headers for the first that differs, and fetches the peer's commit of the highest
height under a common set. The evidence service verifies both and compares them with the node's chain, as it does a submitted proof.

**Cost.** A faulty peer can cause one search in 10 s: a logarithmic number of downloads and four signature checks, and those of the
comparison.

**Test.** `TestNodeOnAnotherBranchRaisesTheAlarmThroughTheSyncChannel`.
