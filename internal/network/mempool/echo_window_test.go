package mempool

import (
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestFirmWhoseBatchesDoNotComeBackIsHeldAtItsEntryNode(t *testing.T) {
	cluster, busy := newCluster(t, 12, 0), newBatches(1, 0, 0, 80, 100)
	cluster.isDropped = func(message *simnet.Message) bool {
		return message.Channel == transport.Mempool || message.Channel == transport.Broadcast
	}
	index := cluster.getNode(1)
	entry := cluster.nodes[index]
	cluster.submitBatches(index, append(busy, newBatches(2, 0, 0, 1, 1)...)...)
	cluster.scheduler.RunFor(100 * time.Millisecond)
	if sentBytes := entry.firms[1].echoWindow.pendingBytes; sentBytes > minEchoWindowBytes+len(busy[0].Bytes) || entry.firms[1].forwardIndex == len(busy) || entry.firms[2].forwardIndex != 1 {
		t.Errorf("%d bytes of the busy firm are under way, and %d batches of the quiet one", sentBytes, entry.firms[2].forwardIndex)
	}
	cluster.isDropped = nil
	entry.MarkIncluded(1, &types.Slice{Batches: busy[:entry.firms[1].forwardIndex]})
	if cluster.runUntilIdle(); entry.firms[1].forwardIndex != len(busy) || entry.firms[1].echoWindow.pendingBytes != 0 {
		t.Errorf("%d of %d batches were sent, and %d bytes have not come back", entry.firms[1].forwardIndex, len(busy), entry.firms[1].echoWindow.pendingBytes)
	}
}
