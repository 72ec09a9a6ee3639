package blocksync

import (
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestPrunedAndStateSyncedNodesProveBlocksThatTheyLack(t *testing.T) {
	cluster := newTestCluster(t, 1, 2, 10)
	pruned := cluster.startNode(0, nil)
	cluster.extendChain(160, pruned)
	pruned.saveSnapshot()
	cluster.extendChain(1, pruned)
	cluster.RunFor(2 * time.Second)
	cluster.requireNoError(pruned.store.Prune(159))
	synced := cluster.startNode(1, nil)
	cluster.waitUntil(time.Minute, "the block hashes", func() bool { return synced.isAtTip() && !synced.FindBlockHash(160).IsZero() })
	if cluster.extendChain(1, pruned, synced); len(synced.store.GetMissingHeights()) == 0 {
		t.Fatal("the state-synced node has every block")
	}
	for _, node := range []*testNode{pruned, synced} {
		context := node.config.GetView().Context
		proofs, err := node.ProveHistory([]types.Height{1, 77, 162}, context.Height)
		cluster.requireNoError(err)
		for _, proof := range proofs[:3] {
			if cluster.requireNoError(proof.Verify(&context)); proof.BlockHash != cluster.history[proof.Height-1].Header.GetHash() {
				t.Errorf("the proof of height %d has another block hash", proof.Height)
			}
		}
	}
}
