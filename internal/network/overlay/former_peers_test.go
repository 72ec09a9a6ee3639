package overlay

import (
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
)

func TestFormerPeersLeaveNoEntry(t *testing.T) {
	cluster := newCluster(8, simnet.NewLocalTopology(), locateInFourSites)
	node := cluster.nodes[cluster.ids[0]]
	for index := range byte(100) {
		node.HandleLinkChange(transport.PeerID{index}, true)
		node.HandleLinkChange(transport.PeerID{index}, false)
	}
	cluster.scheduler.RunFor(time.Second)
	if cluster.checkTrees(t); len(node.peers) != 8 || len(node.peerIndexes) != 8 {
		t.Errorf("%d peers are listed and %d indexed, expected the 8 validators", len(node.peers), len(node.peerIndexes))
	}
}
