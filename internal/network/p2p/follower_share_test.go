package p2p

import (
	"slices"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
)

func TestOneGroupCannotHoldEveryFollowerLink(t *testing.T) {
	first, second, late, listed := startNode(t, 2), startNode(t, 3), startNode(t, 4), startNode(t, 5)
	validator := startNode(t, 1, func(config *Config) {
		config.MaxFollowers, config.AdmitFollower = 2, func(transport.PeerID) bool { return true }
		config.GetFollowerGroup = func(peer transport.PeerID) string {
			if peer == late.peer.ID {
				return "small"
			}
			return "large"
		}
	})
	validator.SetPeers([]Peer{{ID: listed.peer.ID}})
	for _, follower := range []*testNode{first, second, listed, late} {
		follower.SetPeers([]Peer{validator.peer})
		waitForLink(t, follower, validator)
	}
	dialCount := first.counters.dials.Load() + second.counters.dials.Load()
	waitUntil(t, "the evicted follower redials", func() bool { return first.counters.dials.Load()+second.counters.dials.Load() > dialCount+1 })
	if peers := validator.GetConnectedPeers(); len(peers) != 3 || !slices.Contains(peers, late.peer.ID) || validator.upCount.Load() != 4 {
		t.Errorf("%d peers are connected after %d links, expected the listed peer and one follower of each group after 4", len(peers), validator.upCount.Load())
	}
}
