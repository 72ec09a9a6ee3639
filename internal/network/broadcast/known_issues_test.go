package broadcast

import (
	"fmt"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/knownissue"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
)

func TestPeerCannotPullTheSameBatchWithoutEnd(t *testing.T) {
	const requestCount, batchBytes = 100, 100 << 10
	cluster := newCluster(t, 4, simnet.NewLocalTopology())
	server, faulty, batches := cluster.nodes[0], cluster.nodes[1], cluster.newBatches(1, batchBytes)
	cluster.relayBatches(batches)
	cluster.scheduler.RunFor(time.Second)
	copyCount := 0
	faulty.endpoint.Handlers[transport.Broadcast] = func(_ transport.PeerID, payload []byte) { copyCount += len(payload) / batchBytes }
	for range requestCount {
		server.HandleMessage(faulty.self, (&message{tree: noTree, requestedKeys: []Key{batches[0].Key}}).encode())
		cluster.scheduler.RunFor(10 * time.Millisecond)
	}
	var violation error
	if copyCount > requestCount/2 {
		violation = fmt.Errorf("a peer was sent %d copies of one batch in a second", copyCount)
	}
	knownissue.ExpectFailure(t, "faulty-relays-waste-bandwidth", violation)
}
