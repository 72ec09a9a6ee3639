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

func TestKeepAlivesAreSpread(t *testing.T) {
	idleTimes := map[time.Duration]bool{}
	for range 100 {
		idleTime := drawKeepAliveIdle(1000)
		if idleTimes[idleTime.Round(time.Second)] = true; idleTime < 500*time.Second {
			t.Fatalf("the idle time is %v, expected at most 2 probes a second", idleTime)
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

func TestBusyPeerOfALargeSetIsRedialedAtOnce(t *testing.T) {
	dialer, remote := startNode(t, 0), startNode(t, 1)
	peers := []Peer{remote.peer}
	for index := range 999 {
		peers = append(peers, Peer{ID: transport.PeerID{byte(index), byte(index >> 8)}})
	}
	remote.SetPeers([]Peer{{ID: dialer.peer.ID}})
	dialer.SetPeers(peers)
	waitUntil(t, "the link is up", func() bool { return remote.IsConnected(dialer.peer.ID) && dialer.IsConnected(remote.peer.ID) })
	if count := dialer.countBusyLinks(); count != 0 {
		t.Errorf("%d links are busy before any message", count)
	}
	remote.Send(dialer.peer.ID, transport.Consensus, []byte{1})
	waitUntil(t, "the link is busy", func() bool { return dialer.countBusyLinks() == 1 })
	remote.SetPeers(nil)
	var failed peerState
	waitUntil(t, "a redial has failed", func() bool {
		dialer.mutex.RLock()
		defer dialer.mutex.RUnlock()
		failed = *dialer.peers[remote.peer.ID]
		return failed.hasFailed
	})
	if delay := time.Until(failed.dialTime); delay > redialDelay {
		t.Errorf("the next dial is after %v, expected at most %v", delay, redialDelay)
	}
}
