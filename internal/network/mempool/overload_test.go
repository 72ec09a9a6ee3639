package mempool

import (
	"errors"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/broadcast"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// Above the cluster's capacity every entry node has such a queue, and together they hold more than can commit before it expires.
func TestEntryNodeWhoseBatchesHaveLongWaitedRefusesFurtherOnes(t *testing.T) {
	cluster, batches := newCluster(t, 4, 0), newBatches(1, 0, 0, 2000, 1)
	cluster.submitBatches(0, batches[1:]...)
	for range 2 * maxQueueHeights {
		cluster.commitBlock()
	}
	if err := cluster.nodes[0].SubmitBundle(batches[0]); !errors.Is(err, ErrOverloaded) {
		t.Errorf("Submit returned %v behind %d batches that have waited for %d heights", err, len(batches)-1, 2*maxQueueHeights)
	}
}

func TestFewOverdueBatchesCauseNoRefusal(t *testing.T) {
	cluster := newCluster(t, 4, 0)
	cluster.submitBatches(0, newBatches(1, 0, 0, maxOverdueBatches, 1)...)
	for range 2 * maxQueueHeights {
		cluster.commitBlock()
	}
	cluster.submitBatches(0, newBatches(1, 0, 1, 1000, 1)...)
}

func TestBacklogStaysAtItsEntryNodeOnceABlockHasPassedItOver(t *testing.T) {
	const blockBatchCount = 200
	cluster, batches := newCluster(t, 4, 0), newBatches(1, 0, 0, 2000, 1)
	entry, committedCount := cluster.nodes[0], 0
	cluster.submitBatches(0, batches...)
	for range 7 {
		cluster.runUntilIdle()
		cluster.commitBlock(batches[committedCount:][:blockBatchCount]...)
		committedCount += blockBatchCount
	}
	cluster.runUntilIdle()
	if pooledCount := entry.firms[1].inFlightBytes / getCost(batches[0]); pooledCount < blockBatchCount || pooledCount > blockBatchCount*3/2 {
		t.Errorf("%d batches are in the pools, expected about the %d that a block takes", pooledCount, blockBatchCount)
	}
	if cluster.commitBlock(batches[committedCount:]...); entry.firms[1].isThrottled {
		t.Error("the firm stays throttled without a backlog")
	}
}

func toPooledBatches(batches []*types.Bundle) (pooled []broadcast.Batch) {
	for _, batch := range batches {
		pooled = append(pooled, broadcast.NewBatch(batch.Bytes))
	}
	return pooled
}

func TestBacklogOfOneFirmDoesNotDelayAnotherFromTheSameRelay(t *testing.T) {
	queued, batches := inbox{queues: map[source]*sourceQueue{}}, toPooledBatches(append(newBatches(1, 0, 0, 500, 100), newBatches(2, 0, 0, 1, 1)...))
	queued.push(source{isRelay: true}, item{tree: noTree, batches: batches}, 0, defaultMaxReceivedBytes)
	if items := queued.takeItems(targetJobBytes, 0); items[1].batches[0].Key != batches[len(batches)-1].Key {
		t.Error("the other firm's batch is not in the second turn")
	}
	for len(queued.ready) > 0 {
		queued.takeItems(targetJobBytes, 0)
	}
	if queued.queuedBytes != 0 {
		t.Errorf("the empty inbox is charged %d bytes", queued.queuedBytes)
	}
}

func TestExcessOfOneFirmDoesNotThrottleItsRelay(t *testing.T) {
	cluster, relay, other := newCluster(t, 4, 4<<20), transport.PeerID{1}, newBatches(2, 0, 0, 1, 1)
	proposer, excess := cluster.nodes[cluster.getNode(0)], toPooledBatches(newBatches(1, 0, 0, 200, 1000))
	for index := range excess {
		proposer.HandlePooledBatches(relay, excess[index:][:1], true)
		cluster.scheduler.RunFor(forwardInterval)
	}
	if proposer.inbox.queues[source{peer: relay, isRelay: true}].waste.GetRefillTime(proposer.config.Loop.GetMonotonicTime()) > 0 {
		t.Error("the relay is charged for batches that the proposer has no space for")
	}
	proposer.HandlePooledBatches(relay, toPooledBatches(other), true)
	if cluster.runUntilIdle(); proposer.statistics.DroppedBatches == 0 || proposer.entries[other[0].ID] == nil {
		t.Errorf("%d batches were dropped, expected some of the first firm and none of the other", proposer.statistics.DroppedBatches)
	}
}
