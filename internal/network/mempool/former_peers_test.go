package mempool

import (
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
)

func TestFormerPeerLeavesNoEntryOnceItsMuteHasEnded(t *testing.T) {
	cluster := newCluster(t, 4, 0)
	node := cluster.getNode(0)
	node.HandleMessage(transport.PeerID{1}, []byte{messageVersion})
	for _, expectedCount := range []int{1, 0} {
		cluster.scheduler.RunFor(mutePeriod * 2 / 3)
		if cluster.commitBlock(); len(node.inbox.sources) != expectedCount {
			t.Errorf("the inbox has %d sources, expected %d", len(node.inbox.sources), expectedCount)
		}
	}
}
