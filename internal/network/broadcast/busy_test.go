package broadcast

import (
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
)

func TestSliceWithBatchesThatOnlyTheProposerHasNeedsNoPull(t *testing.T) {
	cluster := newCluster(t, 48, simnet.NewLocalTopology())
	relayed := cluster.newBatches(30, 200)
	cluster.relayBatches(relayed)
	cluster.scheduler.RunFor(10 * time.Millisecond)
	pushedCount := 0
	cluster.network.Intercept = func(sent *simnet.Message) bool {
		if decoded, err := decodeMessage(sent.Payload); sent.Channel == transport.Broadcast && err == nil && decoded.tree == noTree {
			pushedCount += len(decoded.batches)
		}
		return true
	}
	cluster.expectParts(minPullDelay, cluster.publishSlice(0, 0, append(relayed, cluster.newBatches(12, 200)...)))
	if requestCount := cluster.countRequests(); requestCount > 0 || pushedCount > 12 {
		t.Errorf("validators sent %d requests and the proposer %d batches, expected 0 and at most 12", requestCount, pushedCount)
	}
}

func TestProposerCannotPushABatchThatNoPartLacks(t *testing.T) {
	cluster := newCluster(t, 8, simnet.NewLocalTopology())
	receiver, batch := cluster.getReceiver(1), cluster.newBatches(1, 200)[0]
	receiver.HandleMessage(cluster.getProposer(0).self, (&message{tree: noTree, batches: [][]byte{batch.Bytes}}).encode())
	if cluster.scheduler.RunFor(time.Millisecond); receiver.pool.entries[batch.Key] != nil {
		t.Error("the pool holds the batch")
	}
}

func TestBusyRootGivesTheProposerNoBatchAheadOfItsTree(t *testing.T) {
	cluster := newCluster(t, 12, simnet.NewLocalTopology())
	for _, node := range cluster.nodes {
		node.RecordBroadCost(busyBlockCost + 1)
	}
	batches := cluster.newBatches(30, 200)
	cluster.relayBatches(batches)
	proposer := cluster.getProposer(0)
	cluster.scheduler.RunFor(busyBundleDelay / 2)
	for _, batch := range batches {
		if proposer.pool.entries[batch.Key] != nil && !proposer.config.Overlay.GetTopology().RootTrees.Contains(batch.Key.GetTree()) {
			t.Fatalf("the proposer has batch %x before its bundle has left the root", batch.Key)
		}
	}
	cluster.scheduler.RunFor(busyBundleDelay)
	for index, node := range cluster.nodes {
		for _, batch := range batches {
			if node.pool.entries[batch.Key] == nil {
				t.Fatalf("validator %d lacks batch %x after %v", index, batch.Key, busyBundleDelay*3/2)
			}
		}
	}
}
