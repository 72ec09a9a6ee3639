package mempool

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/broadcast"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/overlay"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/knownissue"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// In an overload a batch is neither announced nor sent to the proposer.
func TestFirstRetryPassesOverATreeThatHasDeliveredNothing(t *testing.T) {
	cluster, batch := newCluster(t, 8, 0), newBatches(1, 0, 0, 1, 1)[0]
	cluster.commitBlock()
	var silentTrees overlay.TreeSet
	for offset := range 2 {
		silentTrees.Add(broadcast.NewBatch(batch.Bytes).Key.GetTree().Add(offset))
	}
	cluster.isDropped = func(message *simnet.Message) bool {
		return message.Channel == transport.Mempool && silentTrees.Contains(overlay.Tree(message.Payload[1]))
	}
	entryIndex := slices.IndexFunc(cluster.nodes, func(node *testNode) bool { return node.overlay.GetTopology().RootTrees == 0 })
	cluster.submitBatches(entryIndex, newBatches(1, 0, 1, 40, 1)...)
	cluster.runUntilIdle()
	cluster.submitBatches(entryIndex, batch)
	sent := &cluster.nodes[entryIndex].entries[batch.GetDigest()].dispatch
	if !cluster.scheduler.RunUntil(5*time.Second, func() bool { return sent.hasEchoed }) {
		t.Fatal("no tree has delivered the batch")
	}
	var violation error
	if sent.attemptCount > 2 {
		violation = fmt.Errorf("the batch took %d attempts and %v, expected 2 attempts", sent.attemptCount, cluster.scheduler.GetTime()-sent.firstTime)
	}
	knownissue.ExpectFailure(t, "failed-validator-delays-receipts", violation)
}

func TestRootThatIsOneHeightBehindDropsNoMoreBatches(t *testing.T) {
	countDropped := func(checkedHeight types.Height) uint64 {
		cluster := newCluster(t, 8, 1<<20)
		rootIndex := slices.IndexFunc(cluster.nodes, func(node *testNode) bool { return node.overlay.GetTopology().RootTrees.Contains(0) })
		root, entryNode := cluster.nodes[rootIndex], cluster.nodes[(rootIndex+1)%len(cluster.nodes)]
		for _, batch := range newBatches(1, checkedHeight, 0, 10, 1000) {
			entryNode.sendBatches(0, []*types.Bundle{batch}, []transport.PeerID{root.endpoint.ID})
			cluster.scheduler.RunFor(50 * time.Millisecond)
		}
		return root.statistics.DroppedBatches
	}
	var violation error
	if actual, expected := countDropped(1), countDropped(0); actual > expected {
		violation = fmt.Errorf("the root dropped %d batches, expected %d", actual, expected)
	}
	knownissue.ExpectFailure(t, "failed-validator-delays-receipts", violation)
}

func TestSilentRelayIsNoParentAMinuteLater(t *testing.T) {
	cluster := newCluster(t, 8, 0)
	child := cluster.nodes[slices.IndexFunc(cluster.nodes, func(node *testNode) bool { return node.overlay.GetTopology().RootTrees == 0 })].overlay
	parent := child.GetTopology().Parents[0]
	child.AvoidParent(parent)
	cluster.scheduler.RunFor(time.Minute)
	var violation error
	if child.GetTopology().Parents[0] == parent {
		violation = errors.New("the avoided relay is the parent again")
	}
	knownissue.ExpectFailure(t, "faulty-validator-delays-blocks", violation)
}
