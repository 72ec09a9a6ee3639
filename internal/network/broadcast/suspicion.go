package broadcast

import (
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/overlay"
)

const (
	// Only a root verifies what it relays. Another parent has invalidGraceIntervals to find an invalid bundle too. For
	// distrustPeriod it then marks what it relays as unverified, so that only the faulty relay's own children see a repeat.
	invalidGraceIntervals = 3
	distrustPeriod        = time.Minute
)

func (s *Service) recordTreeMessage(peer transport.PeerID, received *message) {
	state := &s.trees[received.tree]
	if peer == state.silentParent {
		state.silentParent = transport.PeerID{}
		s.config.Overlay.ReportRelaying(peer)
	}
	if s.isParent(peer, received.tree) {
		if state.lastMessageTime = s.getNow(); received.isSlow {
			s.markTreeSlow(received.tree)
		}
	}
}

// relaySliceBundles does the duty of a relay for a complete slice: however it got a bundle, it sends it down the bundle's own
// tree. So a child can tell a parent that drops or delays from one that has a faulty parent itself.
func (s *Service) relaySliceBundles(entries []*poolEntry) {
	for _, held := range entries {
		if tree := held.Key.GetTree(); !held.relayedTrees.Contains(tree) && !s.isRelayExcused(tree, held) {
			s.queueBundle(tree, held, false)
			s.trees[tree].isDue = true
		}
	}
}

// ReportInvalidBundle counts against the parent that has sent the pooled bundle with key as verified.
func (s *Service) ReportInvalidBundle(key Key) {
	s.config.Loop.Post(func() {
		if held := s.pool.entries[key]; held != nil {
			held.isInvalid = true
			s.judgeSource(held)
		}
	})
}

func (s *Service) judgeSource(held *poolEntry) {
	if !held.isInvalid || !held.isVerifiedBySource {
		return
	}
	for tree, roots := range s.config.Overlay.GetTopology().Roots {
		state, isDistrusted := &s.trees[tree], s.isDistrusted(overlay.Tree(tree), held.source)
		graceEndTime := state.invalidTime + invalidGraceIntervals*max(s.view.Parameters.GetBlockInterval(), time.Second)
		switch {
		case !held.receivedTrees.Contains(overlay.Tree(tree)):
		case slices.Contains(roots, held.source) || (isDistrusted && held.arrivalTime > graceEndTime):
			state.invalidSource = transport.PeerID{}
			s.config.Overlay.AvoidParent(held.source)
		case !isDistrusted:
			state.invalidSource, state.invalidTime = held.source, s.getNow()
		}
	}
}

func (s *Service) isDistrusted(tree overlay.Tree, parent transport.PeerID) bool {
	return s.trees[tree].invalidSource == parent && s.getNow() < s.trees[tree].invalidTime+distrustPeriod
}
