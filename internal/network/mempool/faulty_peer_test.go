package mempool

import (
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// Voters refuse a block that omits the firm's admissible batch, so the proposer must not drop it for lack of space.
func TestFirmCannotFillItsShareWithBatchesThatTheProposerCannotTake(t *testing.T) {
	const height, maxBytes = testWindow, 256 << 10
	for name, checkedHeight := range map[string]types.Height{"early": height + 2, "expiring": 0} {
		t.Run(name, func(t *testing.T) {
			cluster := newCluster(t, 4, maxBytes)
			for range height - 1 {
				cluster.commitBlock()
			}
			for _, node := range cluster.nodes {
				node.isAboutToPropose = true
				for _, batch := range newBatches(1, checkedHeight, 0, 100, 50) {
					payload, _ := encodeForwardMessage(noTree, []*types.Bundle{batch})
					node.HandleMessage(transport.PeerID{9}, payload)
					cluster.scheduler.RunFor(time.Millisecond)
				}
			}
			cluster.commitBlock()
			admissible := newBatches(1, height, 1, 1, 10)[0]
			cluster.sendBatch(1, admissible.Bytes)
			cluster.expectBatches(0, admissible)
		})
	}
}

func TestLargeMessagesOfOtherPeersDelayABatchByOneSmallJob(t *testing.T) {
	const floodingPeerCount = 66
	queued, batch := inbox{queues: map[source]*sourceQueue{}}, newBatches(1, 0, 0, 1, 1)[0]
	small, _ := encodeForwardMessage(noTree, []*types.Bundle{batch})
	large := slices.Concat(small, slices.Repeat(small[messageHeaderBytes:], types.MaxBatchBytes/len(small)))
	for index := range floodingPeerCount {
		queued.push(source{peer: transport.PeerID{1, byte(index)}}, item{payload: large, cost: len(large)}, 0, defaultMaxReceivedBytes)
	}
	queued.push(source{}, item{payload: small, cost: len(small)}, 0, defaultMaxReceivedBytes)
	received := New(Config{}).splitItems(queued.takeItems(targetJobBytes, 0))
	if len(received) > targetJobBytes/signatureCostBytes || !slices.ContainsFunc(received, func(next receivedBatch) bool { return next.sender.source == source{} }) {
		t.Errorf("the first job has %d batches, expected at most %d and one of every peer", len(received), targetJobBytes/signatureCostBytes)
	}
	for len(queued.ready) > 0 {
		queued.takeItems(targetJobBytes, 0)
	}
	if queued.queuedBytes != 0 {
		t.Errorf("the empty inbox is charged %d bytes", queued.queuedBytes)
	}
}
