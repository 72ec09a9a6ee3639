package inbox_test

import (
	"fmt"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/inbox"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/knownissue"
)

func TestShareOfAFirmDoesNotGrowWithItsNodeCount(t *testing.T) {
	countAcceptedMessages := func(nodeCount int) (acceptedCount int) {
		queue := inbox.New(new(manualLoop), inbox.Limits{MaxPeerBytes: 10_000, MaxBytes: 100_000}, func(transport.PeerID, []byte) {})
		for index := range 1000 {
			if queue.Push(transport.PeerID{byte(index % nodeCount)}, make([]byte, 100)) {
				acceptedCount++
			}
		}
		return acceptedCount
	}
	var violation error
	if singleCount, totalCount := countAcceptedMessages(1), countAcceptedMessages(5); totalCount > singleCount {
		violation = fmt.Errorf("five nodes have queued %d messages, and one node %d", totalCount, singleCount)
	}
	knownissue.ExpectFailure(t, "resources-not-shared-by-firm", violation)
}
