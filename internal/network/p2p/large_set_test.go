package p2p

import (
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
)

func TestLargeSetIsDialedAtAPace(t *testing.T) {
	dialer, silent := startNode(t, 0), listen(t)
	peers := make([]Peer, transport.MaxDirectFanout+1)
	for index := range peers {
		peers[index] = Peer{ID: transport.PeerID{byte(index), byte(index >> 8)}, Address: silent.Addr().String()}
	}
	startTime := time.Now()
	dialer.SetPeers(peers)
	waitUntil(t, "five dials have started", func() bool { return dialer.counters.dials.Load() >= 5 })
	if dialCount := int(dialer.counters.dials.Load()); dialCount > 1+int(time.Since(startTime)/pacedDialInterval) {
		t.Errorf("%d dials in %v, expected one every %v", dialCount, time.Since(startTime), pacedDialInterval)
	}
}

func TestKeepAlivesAreSpreadAndGetTheDeadLinkTimeout(t *testing.T) {
	idleTimes := map[time.Duration]bool{}
	for range 100 {
		config := drawKeepAlive(1000, defaultDeadLinkTimeout)
		if idleTimes[config.Idle.Round(time.Second)] = true; config.Idle < 500*time.Second || config.Interval != defaultDeadLinkTimeout {
			t.Fatalf("the keep-alive is %+v, expected at most 2 probes a second, each with %v for its answer", config, defaultDeadLinkTimeout)
		}
	}
	if len(idleTimes) < 20 {
		t.Errorf("100 links have %d different idle times", len(idleTimes))
	}
}

func TestFailedPeerOfALargeSetIsRedialedSeldom(t *testing.T) {
	dialer, refusing := startNode(t, 0), startNode(t, 1)
	peers := []Peer{refusing.peer}
	for index := range 999 {
		peers = append(peers, Peer{ID: transport.PeerID{byte(index), byte(index >> 8)}})
	}
	startTime := time.Now()
	dialer.SetPeers(peers)
	var failed peerState
	waitUntil(t, "the dial has failed", func() bool {
		dialer.mutex.RLock()
		defer dialer.mutex.RUnlock()
		failed = *dialer.peers[refusing.peer.ID]
		return failed.hasFailed
	})
	if delay := failed.dialTime.Sub(startTime); delay < 15*time.Second {
		t.Errorf("the next dial is after %v, expected at least 15 s", delay)
	}
}
