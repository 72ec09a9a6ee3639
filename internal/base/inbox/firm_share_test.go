package inbox_test

import (
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/inbox"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
)

// Firm 0 floods from one node, and firm 1 from five.
func TestShareOfAFirmDoesNotGrowWithItsNodeCount(t *testing.T) {
	var acceptedCounts, handledCounts [2]int
	loop := new(manualLoop)
	queue := inbox.New(loop, inbox.Limits{MaxPeerBytes: 1 << 20, MaxBytes: 1 << 20}, func(peer transport.PeerID, _ []byte) {
		handledCounts[peer[0]]++
		loop.now += time.Microsecond
	})
	queue.GetFirm = func(peer transport.PeerID) string { return string('a' + peer[0]) }
	for range 10_000 {
		for _, peer := range []transport.PeerID{{0}, {1, 0}, {1, 1}, {1, 2}, {1, 3}, {1, 4}} {
			if queue.Push(peer, make([]byte, 100)) {
				acceptedCounts[peer[0]]++
			}
		}
	}
	// The first firm to flood can take half of the memory, and the next half of the rest.
	if acceptedCounts[1] > 2*acceptedCounts[0] {
		t.Errorf("the firms have queued %v messages, expected at most twice as many for five nodes", acceptedCounts)
	}
	if loop.runTasks(1000); handledCounts[0] < 490 {
		t.Errorf("the loop has handled %v messages of the firms, expected equal counts", handledCounts)
	}
}
