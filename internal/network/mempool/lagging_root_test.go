package mempool

import (
	"slices"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
)

func TestLaggingRootRelaysAQuarterOfItsSpaceForOneFirm(t *testing.T) {
	const maxBytes = 256 << 10
	cluster, batches := newCluster(t, 8, maxBytes), newBatches(1, 1, 0, 16, 50)
	root := cluster.nodes[slices.IndexFunc(cluster.nodes, func(node *testNode) bool { return node.overlay.GetTopology().RootTrees.Contains(0) })]
	if cost := len(batches) * getCost(batches[0]); cost <= maxBytes/8 || cost > maxBytes/4 {
		t.Fatalf("the batches cost %d, expected over %d and at most %d", cost, maxBytes/8, maxBytes/4)
	}
	payload, _ := encodeForwardMessage(0, batches)
	root.HandleMessage(transport.PeerID{9}, payload)
	cluster.runUntilIdle()
	if receivedCount := root.GetStatistics().ReceivedBatches; receivedCount != uint64(len(batches)) {
		t.Errorf("the root kept %d batches, expected %d", receivedCount, len(batches))
	}
}
