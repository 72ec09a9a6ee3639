package mempool

import (
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/overlay"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
)

func TestFirstRetryPassesOverATreeThatIsSilentToo(t *testing.T) {
	cluster, batches := newCluster(t, 12, 0), newBatches(1, 0, 0, 60, 1)
	entryIndex := slices.IndexFunc(cluster.nodes, func(node *testNode) bool { return node.overlay.GetTopology().RootTrees == 0 })
	var messageCounts [overlay.TreeCount]int
	cluster.isDropped = func(message *simnet.Message) bool {
		if message.Channel != transport.Mempool || overlay.Tree(message.Payload[1]) == noTree {
			return false
		}
		messageCounts[message.Payload[1]]++
		return message.Payload[1] < 2
	}
	cluster.submitBatches(entryIndex, batches...)
	cluster.scheduler.RunFor(minEchoTimeout - time.Millisecond)
	clear(messageCounts[:])
	cluster.scheduler.RunFor(minEchoTimeout)
	if messageCounts[1] != 0 || messageCounts[2] == 0 {
		t.Errorf("the trees got %v retries, expected all at tree 2", messageCounts)
	}
}
