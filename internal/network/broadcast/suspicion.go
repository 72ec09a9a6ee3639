package broadcast

import (
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/overlay"
)

const (
	// minParentDelay is the time that a parent has, beyond its own pull, to send a batch that this node has got elsewhere.
	minParentDelay = 250 * time.Millisecond
	// minParentAge excuses a new parent, which may have relayed a batch before this node was its child.
	minParentAge = time.Second
)

// suspicion is one batch of a complete slice that a parent has not sent yet.
type suspicion struct {
	parent transport.PeerID
	entry  *poolEntry
}

// auditTrees applies the duty of a relay to the batches of a complete slice: however it got a batch, it sends it down the
// batch's own tree. So a child can tell a parent that drops or delays from one that has a faulty parent itself.
func (s *Service) auditTrees(entries []*poolEntry) {
	topology := s.config.Overlay.GetTopology()
	for _, held := range entries {
		held.streamedAt = s.positionCount
		tree := held.Key.GetTree()
		state := &s.trees[tree]
		if !held.relayedTrees.Contains(tree) {
			s.queueBatch(tree, held)
			state.isDue = true
		}
		if parent := topology.Parents[tree]; !held.receivedTrees.Contains(tree) && state.suspicion == nil && parent != (transport.PeerID{}) &&
			s.getNow() >= topology.ParentTimes[tree]+minParentAge {
			state.suspicion = &suspicion{parent: parent, entry: held}
			roundTrip, _ := s.config.Network.GetRoundTrip(s.proposer)
			s.config.Loop.PostAfter(minParentDelay+2*(s.puller.delay+roundTrip), func() { s.judgeParent(tree) })
		}
	}
}

func (s *Service) judgeParent(tree overlay.Tree) {
	suspected := s.trees[tree].suspicion
	s.trees[tree].suspicion = nil
	// An entry that has left the pool does not record its arrival.
	isPooled := s.pool.entries[suspected.entry.Key] == suspected.entry
	if isPooled && !suspected.entry.receivedTrees.Contains(tree) && s.config.Overlay.GetTopology().Parents[tree] == suspected.parent {
		s.config.Overlay.AvoidParent(suspected.parent)
	}
}
