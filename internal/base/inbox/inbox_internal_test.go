package inbox

import (
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
)

func TestFormerPeersLeaveABoundedNumberOfQueues(t *testing.T) {
	const peerCount = 3 * maxIdlePeers
	scheduler, handledCount := simnet.NewScheduler(1), 0
	queued := New(scheduler.NewProcess().NewLoop(), Limits{MaxPeerBytes: 1 << 20, MaxBytes: 1 << 20}, func(transport.PeerID, []byte) { handledCount++ })
	for index := range peerCount {
		queued.Push(transport.PeerID{byte(index), byte(index >> 8)}, nil)
		scheduler.RunFor(time.Millisecond)
	}
	if len(queued.queues) > maxIdlePeers || handledCount != peerCount {
		t.Errorf("%d queues remain and %d messages were handled, expected at most %d and %d", len(queued.queues), handledCount, maxIdlePeers, peerCount)
	}
}
