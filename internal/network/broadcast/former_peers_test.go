package broadcast

import (
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
)

func TestFormerPeersLeaveNoEntry(t *testing.T) {
	cluster := newCluster(t, 4, simnet.NewLocalTopology())
	node := cluster.nodes[0]
	node.HandleMessage(transport.PeerID{1}, []byte("malformed"))
	node.pool.addEntry(cluster.newBundles(1, 100)[0], transport.PeerID{2}, 0)
	cluster.scheduler.RunFor(2 * mutePeriod)
	if cluster.enterHeight(1 + PoolLifetimeHeights); len(node.mutedUntil) > 0 || len(node.pool.sourceBytes) > 0 {
		t.Errorf("%d peers are muted and %d have a share of the pool, expected none", len(node.mutedUntil), len(node.pool.sourceBytes))
	}
}
