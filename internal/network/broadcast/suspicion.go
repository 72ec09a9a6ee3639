package broadcast

import (
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/overlay"
)

const (
	// minParentDelay is the time that a parent has after a commit, beyond its own pull, to send a batch of the block.
	minParentDelay = 250 * time.Millisecond
	// largeSetParentDelay is added for the levels of a large set, whose pulls are slower.
	largeSetParentDelay = time.Second
	// minParentAge excuses a new parent, which may have relayed a batch before this node was its child.
	minParentAge = 500 * time.Millisecond
)

// suspicion is one batch of a committed block that a parent has not sent yet.
type suspicion struct {
	parent transport.PeerID
	key    Key
	// arrivalTime is when the batch came by another way.
	arrivalTime time.Duration
	isCleared   bool
}

func (t *treeState) clearSuspicion(key Key) {
	if t.suspicion != nil && t.suspicion.key == key {
		t.suspicion.isCleared = true
	}
}

// relaySliceBatches does the duty of a relay for a complete slice: however it got a batch, it sends it down the batch's own
// tree. So a child can tell a parent that drops or delays from one that has a faulty parent itself.
func (s *Service) relaySliceBatches(entries []*poolEntry) {
	for _, held := range entries {
		held.streamedAt = s.positionCount
		if tree := held.Key.GetTree(); !held.relayedTrees.Contains(tree) {
			s.queueBatch(tree, held)
			s.trees[tree].isDue = true
		}
	}
}

// auditParents checks that duty for a committed slice. Before the commit, a faulty proposer can have shown the slice to
// this node alone.
func (s *Service) auditParents(entries []*poolEntry) {
	topology := s.config.Overlay.GetTopology()
	for _, held := range entries {
		if held == nil {
			continue
		}
		tree := held.Key.GetTree()
		state, parent := &s.trees[tree], topology.Parents[tree]
		if !held.receivedTrees.Contains(tree) && state.suspicion == nil && parent != (transport.PeerID{}) &&
			held.arrivalTime >= topology.ParentTimes[tree]+minParentAge {
			state.suspicion = &suspicion{parent: parent, key: held.Key, arrivalTime: held.arrivalTime}
			roundTrip, _ := s.config.Network.GetRoundTrip(s.proposer)
			delay := minParentDelay + 2*roundTrip
			if s.isLargeSet() {
				delay += largeSetParentDelay
			}
			s.config.Loop.PostAfter(delay, func() { s.judgeParent(tree) })
		}
	}
}

// avoidFloodingParents leaves each parent that has sent a block's worth of batches beyond its share of the pool.
func (s *Service) avoidFloodingParents() {
	for tree := range s.trees {
		state := &s.trees[tree]
		if state.droppedBytes > 0 && state.droppedBytes > int(s.view.Parameters.MaxBlockBytes) {
			s.config.Overlay.AvoidParent(state.lastParent)
		}
		state.droppedBytes = 0
	}
}

func (s *Service) judgeParent(tree overlay.Tree) {
	state := &s.trees[tree]
	suspected := state.suspicion
	switch state.suspicion = nil; {
	case suspected.isCleared || s.IsFlooded() || s.config.Overlay.GetTopology().Parents[tree] != suspected.parent:
	case state.lastParent != suspected.parent || state.lastBatchTime < suspected.arrivalTime:
		s.config.Overlay.AvoidSilentParent(suspected.parent)
	default:
		s.config.Overlay.AvoidParent(suspected.parent)
	}
}
