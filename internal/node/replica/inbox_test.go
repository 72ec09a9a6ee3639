package replica

import (
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
)

func TestFloodingPeerFillsOnlyItsOwnQueue(t *testing.T) {
	queues, flooder, honest := inbox{queues: map[transport.PeerID]*peerQueue{}}, transport.PeerID{1}, transport.PeerID{2}
	turnCount := 0
	for range 100_000 {
		if queues.push(flooder, make([]byte, 224)) {
			turnCount++
		}
	}
	if queuedCount := len(queues.queues[flooder].payloads); turnCount != 1 || queuedCount != 2048 {
		t.Fatalf("the flood has %d turns and %d queued messages", turnCount, queuedCount)
	}
	if !queues.push(honest, []byte{7}) {
		t.Fatal("the honest peer gets no turn")
	}
	if payload, hasMore := queues.pop(honest); payload[0] != 7 || hasMore || len(queues.queues) != 1 {
		t.Fatalf("the honest peer's message is %v", payload)
	}
}
