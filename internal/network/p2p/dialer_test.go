package p2p

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/slowtest"
)

func TestConnectOutlastsALongRoundTripWhileItIsRetried(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var attemptCount atomic.Int64
		_, err := connectWithRetries(t.Context(), func(ctx context.Context) (net.Conn, error) {
			attemptCount.Add(1)
			select {
			case <-time.After(7 * time.Second):
				connection, _ := net.Pipe()
				return connection, nil
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		})
		if err != nil || attemptCount.Load() != 3 {
			t.Fatalf("the error is %v after %d attempts, expected a connection after 3", err, attemptCount.Load())
		}
	})
}

// With a round trip of 6 s, a handshake takes at least 12 s.
func TestHandshakeOutlastsTwoLongRoundTrips(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	dialer, target := startNode(t, 1), startNode(t, 2)
	p := startProxy(t, target.peer.Address)
	p.isStalled.Store(true)
	target.SetPeers([]Peer{{ID: dialer.peer.ID}})
	dialer.SetPeers([]Peer{{ID: target.peer.ID, Address: p.address}})
	time.Sleep(12 * time.Second)
	p.isStalled.Store(false)
	if waitForLink(t, dialer, target); dialer.counters.failedHandshakes.Load() != 0 {
		t.Fatal("the first handshake has failed")
	}
}
