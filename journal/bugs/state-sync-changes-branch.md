# State sync moved an honest node to another branch

**Found by.** It was a documented limit. A model tester of accountability reproduced it.

**How it showed.** Faulty peers withheld the block after a node's tip, and served the snapshot of another branch. An acknowledged payment
vanished from that node, and the alarm came only when backfill reached the old tip.

**Cause.** Only the next block linked the node's tip to a snapshot, and nodes kept only the peaks of the tree of block hashes, so none could
prove more.

**Fix.** Each node keeps that whole tree in one file, which pruning does not touch. After a state sync it fetches the hashes from peers,
4,096 at a time, each run checked against a certified root; the archive is a further source. Before a download, the source must prove that
the snapshot's `history_root` extends the node's own. The proof has the next 4,096 block hashes, so the installation checks the tip again
although catch-up went on. Without a proof the node fetches blocks, says so, and [searches the peer for a
fork](fork-with-set-change-raises-no-alarm.md).

**Cost.** 72 bytes a height, or 2.3 GB a year at one block a second, which no pruning frees. One more round trip before a snapshot. Nodes of
earlier releases serve no proof, so until a peer has upgraded and read its headers once, a node with a block catches up by blocks.

**Test.** `TestNodeInstallsNoSnapshotOfAnotherBranchWhoseBlocksAreWithheld`,
`TestSnapshotIsNotInstalledAboveABlockOfAnotherBranchThatArrivedAfterTheProof`, `TestNodeFetchesBlocksWhileNoPeerProvesItsSnapshot`,
`TestNodeCatchesUpFromAPeerThatIsPrunedOrBackfilling`, and those of `internal/storage/historytree`.

**Limits and other attempts.** A faulty quorum that certifies a false state or history root on top of the true chain is caught only by
execution, or by backfill. A node without any block has no branch to keep.
