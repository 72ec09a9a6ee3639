package blocksync

import (
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
)

func TestCatchUpPrefersNearSourcesAndCompletesFromDistantOnes(t *testing.T) {
	for _, hasNearSource := range []bool{true, false} {
		cluster := newTestCluster(t, 1, 8, 4)
		cluster.network, cluster.rowCount = cluster.NewNetworkOn(simnet.NewGlobalTopology()), 6000
		nodes := cluster.startNodes(8)
		for index, node := range nodes {
			if endpoint := node.config.Network.(*simnet.Endpoint); index > 2 || (index > 0 && !hasNearSource) {
				endpoint.Location = simnet.Location{Site: 3, Machine: index}
			}
		}
		var nearBytes, distantBytes int
		cluster.network.Intercept = func(message *simnet.Message) bool {
			if message.Channel == transport.Sync && message.To.Location.Site == message.From.Location.Site {
				nearBytes += len(message.Payload)
			} else {
				distantBytes += len(message.Payload)
			}
			return true
		}
		cluster.extendChain(20, nodes[1:]...)
		nodes[0].ReportPeerTip(nodes[7].config.Self, 20)
		blockBytes := 20 * len(cluster.history[0].Block.AppendTo(nil))
		if !cluster.RunUntil(15*time.Second, func() bool { return nodes[0].store.GetTip() == 20 }) ||
			nearBytes+distantBytes > blockBytes*11/10 || (hasNearSource && distantBytes > nearBytes) {
			t.Errorf("height %d after %v, with %d near and %d distant bytes for %d", nodes[0].store.GetTip(), cluster.GetTime(), nearBytes, distantBytes, blockBytes)
		}
		t.Logf("near source %v: %v, %d near and %d distant bytes", hasNearSource, cluster.GetTime(), nearBytes, distantBytes)
	}
}

func TestBackfillCompletesOnANodeThatAlwaysLags(t *testing.T) {
	const lag = 4
	cluster := startSnapshotCluster(t, 1, 10)
	node := cluster.startNode(3, func(config *Config) { config.StateSyncLag = 20 })
	cluster.waitUntil(2*time.Second, "state sync", node.isAtTip)
	if len(node.store.GetMissingHeights()) == 0 {
		t.Fatal("state sync left no missing heights")
	}
	// The node knows of these heights, but no peer has delivered them yet.
	node.discovery.raiseTarget(node.getTip() + lag)
	node.requireCompleteHistory()
}
