package broadcast

import (
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/limits"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/overlay"
)

const (
	// minParentDelay is the time that a parent has after a commit, beyond its own pull, to send a bundle of the block.
	minParentDelay = 250 * time.Millisecond
	// A parent that has sent anything within silenceTime gets busyTimeFactor times this node's own check time in addition.
	silenceTime    = 750 * time.Millisecond
	busyTimeFactor = 2
	// minParentAge excuses a new parent, which may have relayed a bundle before this node was its child.
	minParentAge = 500 * time.Millisecond
	// Only a root verifies what it relays. Another parent has invalidGraceIntervals to find an invalid bundle too. For
	// distrustPeriod it then marks what it relays as unverified, so that only the faulty relay's own children see a repeat.
	invalidGraceIntervals = 3
	distrustPeriod        = time.Minute
)

// suspicion is one bundle of a committed block that a parent has not sent yet.
type suspicion struct {
	parent    transport.PeerID
	key       Key
	isCleared bool
}

func (t *treeState) clearSuspicion(key Key) {
	if t.suspicion != nil && t.suspicion.key == key {
		t.suspicion.isCleared = true
	}
}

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

// auditParents checks that duty for a committed slice. Before the commit, a faulty proposer can have shown the slice to
// this node alone.
func (s *Service) auditParents(keys []Key) {
	topology := s.config.Overlay.GetTopology()
	for _, key := range keys {
		tree, held := key.GetTree(), s.pool.entries[key]
		state, parent := &s.trees[tree], topology.Parents[tree]
		if held != nil && !s.isRelayExcused(tree, held) && !held.receivedTrees.Contains(tree) && state.suspicion == nil && parent != (transport.PeerID{}) &&
			held.arrivalTime >= topology.ParentTimes[tree]+minParentAge {
			state.suspicion = &suspicion{parent: parent, key: key}
			roundTrip, _ := s.config.Network.GetRoundTrip(s.proposer)
			s.config.Loop.PostAfter(s.getParentDelay()+2*roundTrip, func() {
				// Leaving a parent that is merely as busy as this node adds roots, and so load.
				if extension := min(busyTimeFactor*s.listener.GetBusyTime(), limits.SlowLinkPeriod) + s.getLargeSetParentDelay(); extension > 0 && !s.isParentSilent(tree) {
					s.config.Loop.PostAfter(extension, func() { s.judgeParent(tree) })
				} else {
					s.judgeParent(tree)
				}
			})
		}
	}
}

func (s *Service) isParentSilent(tree overlay.Tree) bool {
	return s.getNow() >= s.trees[tree].lastMessageTime+silenceTime
}

func (s *Service) judgeParent(tree overlay.Tree) {
	suspected := s.trees[tree].suspicion
	s.trees[tree].suspicion = nil
	if !suspected.isCleared && s.config.Overlay.GetTopology().Parents[tree] == suspected.parent {
		if s.config.Overlay.AvoidParent(suspected.parent); s.isParentSilent(tree) {
			s.trees[tree].silentParent = suspected.parent
		} else {
			s.config.Overlay.ReportRelaying(suspected.parent)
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
