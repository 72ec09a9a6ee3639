package mempool

import (
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestEchoedBatchIsNotAnnouncedDuringTheVotesOnALargeBlock(t *testing.T) {
	cluster := newCluster(t, 8, 0)
	entry := cluster.nodes[cluster.getNode(3)]
	entry.MarkIncluded(entry.height+1, &types.Slice{Batches: newBatches(2, 0, 0, 50, 1000)})
	entry.HandleProposal(1)
	cluster.submitBatches(cluster.getNode(3), newBatches(1, 0, 0, 1, 10)...)
	cluster.scheduler.RunFor(200 * time.Millisecond)
	messageCount := 0
	cluster.isDropped = func(message *simnet.Message) bool {
		if message.Channel == transport.Broadcast && message.From == entry.endpoint {
			messageCount++
		}
		return false
	}
	cluster.scheduler.RunFor(250 * time.Millisecond)
	cluster.commitBlock()
	if cluster.scheduler.RunFor(minAnnouncementAge - minRetryCheckInterval); messageCount > 0 {
		t.Fatalf("the entry node sent %d messages during the votes or just after them, expected 0", messageCount)
	}
	if cluster.scheduler.RunFor(retryCheckInterval); messageCount != 7 {
		t.Errorf("the entry node announced the batch to %d validators, expected 7", messageCount)
	}
}
