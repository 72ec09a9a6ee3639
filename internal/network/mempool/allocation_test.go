package mempool

import (
	"slices"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/broadcast"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/flowcontrol"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const testBlockCost = 2 << 20

// allocateBlocks gives firm 0 a weight of 1/2, firm 1 of 1/4, and firms 2 and 3 of 1/8.
func (c *testCluster) allocateBlocks(parentCosts map[types.FirmID]int) {
	for _, node := range c.nodes {
		node.allocation = flowcontrol.NewAllocation(testBlockCost, []types.Power{6, 2, 0, 0}, parentCosts)
	}
}

func sumCosts(batches []*types.Batch) map[types.FirmID]int {
	costs, _ := flowcontrol.SumFirmCosts([]*types.Slice{{Batches: batches}})
	return costs
}

func toBroadcastBatches(batches []*types.Batch) (converted []broadcast.Batch) {
	for _, batch := range batches {
		converted = append(converted, broadcast.NewBatch(batch.Bytes))
	}
	return converted
}

func TestBackloggedFirmsShareALimitedBlockByWeight(t *testing.T) {
	cluster := newCluster(t, 4, 0)
	cluster.allocateBlocks(nil)
	proposer, quiet := cluster.nodes[cluster.getNode(0)], newBatches(3, 0, 0, 2, 10)
	proposer.HandlePooledBatches(transport.PeerID{1}, toBroadcastBatches(slices.Concat(newBatches(0, 0, 0, 100, 100), newBatches(1, 0, 0, 100, 100), quiet)), true)
	cluster.runUntilIdle()
	const maxCost = 300_000
	costs := sumCosts(proposer.TakeBatchesWithin(1, 0, TakeLimits{MaxBytes: unlimited, MaxSignatures: unlimited, MaxCost: maxCost}))
	if ratio := float64(costs[0]) / float64(costs[1]); ratio < 1.8 || ratio > 2.2 || costs[0]+costs[1]+costs[3] > maxCost || costs[3] != sumCosts(quiet)[3] {
		t.Errorf("the firms got %v of %d, expected a ratio of 2 and all of the quiet firm", costs, maxCost)
	}
}

func TestBatchesThatOnlyTheProposerWasSentGetASmallShareUntilATreeBringsThem(t *testing.T) {
	cluster, batches := newCluster(t, 4, 0), newBatches(2, 0, 0, 100, 100)
	cluster.allocateBlocks(nil)
	for _, batch := range batches {
		cluster.sendBatch(1, batch.Bytes)
	}
	cluster.runUntilIdle()
	proposer := cluster.nodes[cluster.getNode(0)]
	taken := proposer.TakeBatches(1, 0, unlimited, unlimited)
	if cost, maxCost := sumCosts(taken)[2], testBlockCost/8/directBlockDivisor+getCost(batches[0]); cost == 0 || cost > maxCost {
		t.Errorf("the proposer took %d bytes, expected 1 to %d", cost, maxCost)
	}
	proposer.HandlePooledBatches(transport.PeerID{1}, toBroadcastBatches(batches), true)
	cluster.expectBatches(0, slices.DeleteFunc(batches, func(batch *types.Batch) bool {
		return slices.ContainsFunc(taken, func(other *types.Batch) bool { return other.ID == batch.ID })
	})...)
}

func TestBacklogStaysAtItsSourceWhileBlocksAreFull(t *testing.T) {
	cluster, batches := newCluster(t, 12, 0), newBatches(2, 0, 0, 600, 100)
	const firmCost = testBlockCost / 8
	cluster.allocateBlocks(map[types.FirmID]int{0: testBlockCost / 2, 1: testBlockCost / 4, 2: firmCost, 3: firmCost})
	batchCost, entry, proposer := getCost(batches[0]), cluster.nodes[cluster.getNode(1)], cluster.nodes[cluster.getNode(0)]
	cluster.submitBatches(cluster.getNode(1), batches...)
	if cluster.runUntilIdle(); entry.firms[2].inFlightBytes > firmCost/fullWindowDivisor+batchCost {
		t.Errorf("the entry node sent %d bytes of a firm whose share is %d", entry.firms[2].inFlightBytes, firmCost)
	}
	root := cluster.nodes[slices.IndexFunc(cluster.nodes, func(node *testNode) bool { return node.overlay.GetTopology().RootTrees.Contains(0) })]
	for _, batch := range batches {
		payload, _ := encodeForwardMessage(0, []*types.Batch{batch})
		root.HandleMessage(transport.PeerID{1}, payload)
	}
	proposer.HandlePooledBatches(transport.PeerID{1}, toBroadcastBatches(batches), true)
	cluster.runUntilIdle()
	if relayed, verified := root.firms[2].relayedBytes, proposer.firms[2].receivedBytes; relayed > firmCost*root.countRootTrees() || verified > verifiedBlockCount*firmCost+batchCost {
		t.Errorf("a root relayed %d bytes and the proposer verified %d of a firm whose share is %d", relayed, verified, firmCost)
	}
}

func TestBacklogOfOneFirmDoesNotHoldUpAnotherFromTheSameRelay(t *testing.T) {
	queued, quiet := inbox{queues: map[source]*sourceQueue{}}, broadcast.NewBatch(newBatches(2, 0, 0, 1, 1)[0].Bytes)
	for _, batch := range append(toBroadcastBatches(newBatches(1, 0, 0, 500, 100)), quiet) {
		queued.pushPooled(transport.PeerID{1}, batch, 0, defaultMaxReceivedBytes)
	}
	if items := queued.takeItems(targetJobBytes, 0); items[1].batches[0].Key != quiet.Key {
		t.Error("the quiet firm's batch is not in the second turn")
	}
	for len(queued.ready) > 0 {
		queued.takeItems(targetJobBytes, 0)
	}
	if queued.queuedBytes != 0 {
		t.Errorf("the empty inbox is charged %d bytes", queued.queuedBytes)
	}
}
