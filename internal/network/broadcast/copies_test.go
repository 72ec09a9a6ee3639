package broadcast

import (
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
)

func TestPeerCannotPullTheSameBundleWithoutEnd(t *testing.T) {
	const requestCount, bundleBytes = 100, 100 << 10
	cluster := newCluster(t, 4, simnet.NewLocalTopology())
	server, faulty, bundles := cluster.nodes[0], cluster.nodes[1], cluster.newBundles(1, bundleBytes)
	cluster.relayBundles(bundles)
	cluster.scheduler.RunFor(time.Second)
	copyCount := 0
	faulty.endpoint.Handlers[transport.Broadcast] = func(_ transport.PeerID, payload []byte) { copyCount += len(payload) / bundleBytes }
	for range requestCount {
		server.HandleMessage(faulty.self, (&message{tree: noTree, requestedKeys: []Key{bundles[0].Key}}).encode())
		cluster.scheduler.RunFor(10 * time.Millisecond)
	}
	if copyCount != maxCopyBurst {
		t.Fatalf("a peer was sent %d copies of one bundle in a second, expected %d", copyCount, maxCopyBurst)
	}
	cluster.scheduler.RunFor(copyInterval)
	server.HandleMessage(faulty.self, (&message{tree: noTree, requestedKeys: []Key{bundles[0].Key}}).encode())
	if cluster.scheduler.RunFor(time.Second); copyCount != maxCopyBurst+1 {
		t.Errorf("the peer has %d copies after a later request, expected %d", copyCount, maxCopyBurst+1)
	}
}
