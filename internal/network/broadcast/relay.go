package broadcast

import (
	"bytes"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/overlay"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// A root bundles batches until a part passes, for at most maxBundleDelay or a quarter of a block interval, or up
	// to maxBundleBytes. Only the proposer needs them sooner, and it is sent them at once.
	maxBundleDelay = 110 * time.Millisecond
	maxBundleBytes = 128 << 10
	// detourDelay is how long a batch that is sent to another tree than its own waits for its arrival by its own.
	// Otherwise one peer could send every batch down every tree.
	detourDelay = 150 * time.Millisecond
	// parentOverlap is how long a replaced parent's messages are still accepted.
	parentOverlap = time.Second
)

// treeState is this node's part in one tree.
type treeState struct {
	outbox      message
	outboxBytes int
	// isDue says that the outbox leaves at the end of the current task. Otherwise cancelFlush is set if it is not empty.
	isDue       bool
	cancelFlush func()
	// lastParent is the latest parent that has sent a message.
	lastParent transport.PeerID
	suspicion  *suspicion
}

// Relay sends batches down tree, of which this node is a root. The caller has verified them.
func (s *Service) Relay(tree overlay.Tree, batches []Batch) {
	var own, detoured []Batch
	for _, batch := range batches {
		if batch.Key.GetTree() == tree {
			own = append(own, batch)
		} else {
			detoured = append(detoured, batch)
		}
	}
	if len(own) > 0 {
		s.config.Loop.Post(func() { s.relayAsRoot(tree, own) })
	}
	if len(detoured) > 0 {
		s.config.Loop.PostAfter(detourDelay, func() {
			s.relayAsRoot(tree, slices.DeleteFunc(detoured, func(batch Batch) bool { return s.pool.entries[batch.Key] != nil }))
		})
	}
}

func (s *Service) relayAsRoot(tree overlay.Tree, batches []Batch) {
	if s.view == nil {
		return
	}
	fresh := s.storeBatches(s.self, tree, batches, true)
	if len(fresh) > 0 && s.proposer != s.self && s.config.Overlay.IsAtSite(s.proposer) {
		s.sendBatches(s.proposer, fresh)
	}
	s.flushOutboxes()
}

// sendBatches sends batches outside the trees, in messages of about maxBundleBytes.
func (s *Service) sendBatches(peer transport.PeerID, batches []Batch) {
	content, byteCount := message{tree: noTree}, 0
	for index, batch := range batches {
		content.batches, byteCount = append(content.batches, batch.Bytes), byteCount+len(batch.Bytes)
		if byteCount >= maxBundleBytes || index == len(batches)-1 {
			s.sendMessage(&content, peer)
			content.batches, byteCount = nil, 0
		}
	}
}

func (s *Service) isParent(peer transport.PeerID, tree overlay.Tree) bool {
	if tree == noTree {
		return false
	}
	topology, state := s.config.Overlay.GetTopology(), &s.trees[tree]
	if peer == topology.Parents[tree] {
		return true
	}
	return peer == state.lastParent && s.getNow() < topology.ParentTimes[tree]+parentOverlap
}

func (s *Service) isRoot(peer transport.PeerID) bool {
	roots := &s.config.Overlay.GetTopology().Roots
	return slices.ContainsFunc(roots[:], func(peers []transport.PeerID) bool { return slices.Contains(peers, peer) })
}

// handleBatches takes batches from a parent, from a peer that was asked, and as a proposer from the roots of its site.
func (s *Service) handleBatches(peer transport.PeerID, tree overlay.Tree, encoded [][]byte, isVerified bool) {
	if len(encoded) == 0 {
		return
	}
	if s.isParent(peer, tree) {
		s.trees[tree].lastParent, s.trees[tree].isDue = peer, true
	} else if tree = noTree; !s.puller.isAsked(peer) && (s.proposer != s.self || !s.isRoot(peer)) {
		return
	}
	batches := make([]Batch, len(encoded))
	for index := range encoded {
		batches[index] = NewBatch(encoded[index])
	}
	s.storeBatches(peer, tree, batches, isVerified)
}

// storeBatches pools batches, queues them for the children of tree unless that is noTree, and completes the parts that
// waited for them. It returns those that no block has used. Unless source claims that a root has verified them, they
// go to the children only once a slice names them.
func (s *Service) storeBatches(source transport.PeerID, tree overlay.Tree, batches []Batch, isVerified bool) (unused []Batch) {
	topology := s.config.Overlay.GetTopology()
	isVerifiedBySource := isVerified && tree != noTree && s.view.Protocol >= types.Protocol3 && slices.Contains(topology.Roots[tree], source)
	var completed []*partState
	var answers peerGroups[Batch]
	for _, batch := range batches {
		if tree != noTree {
			s.trees[tree].clearSuspicion(batch.Key)
		}
		held := s.pool.entries[batch.Key]
		if held == nil {
			if held = s.addBatch(source, batch); held == nil {
				s.counters.droppedBatches.Add(1)
				continue
			}
			// Beside a proposer, a node gets a batch that no tree brings and no part needs only in answer to an offer.
			held.isOffered = tree == noTree && s.proposer != s.self && s.puller.missingBatches[batch.Key] == nil
		}
		if isVerifiedBySource && held.source == source {
			held.isVerifiedBySource = true
			s.judgeRoot(held)
		}
		if tree != noTree {
			// A node that has just become a root has not verified what its former parent still sends.
			if held.receivedTrees.Add(tree); isVerified {
				s.queueBatch(tree, held, source == s.self || !topology.RootTrees.Contains(tree))
			}
		}
		if missing := s.puller.missingBatches[batch.Key]; missing != nil {
			completed = append(completed, s.resolveMissingBatch(batch, missing, tree != noTree, &answers)...)
			s.queueBatch(batch.Key.GetTree(), held, false)
			s.trees[batch.Key.GetTree()].isDue = true
		}
		if held.retiredUntil == 0 {
			unused = append(unused, held.Batch)
		}
	}
	// Other nodes wait for these messages, so they precede the work on the parts.
	s.flushOutboxes()
	answers.visitAll(s.sendBatches)
	for _, part := range completed {
		s.rebuildPart(part)
	}
	s.reportBatches(source, unused)
	return unused
}

// addBatch stores a batch that a part needs even if the share of source is full, up to the size of two blocks a round.
func (s *Service) addBatch(source transport.PeerID, batch Batch) *poolEntry {
	if source != s.self {
		batch.Bytes = bytes.Clone(batch.Bytes) // The entry must not retain the rest of its message.
	}
	added := s.pool.addEntry(batch, source, s.getNow())
	if added == nil && s.puller.missingBatches[batch.Key] != nil && s.puller.admittedBytes < 2*int(s.view.Parameters.MaxBlockBytes) {
		s.puller.admittedBytes += len(batch.Bytes)
		return s.pool.addRetiredEntry(batch, s.getNow(), s.positionCount)
	}
	return added
}

// queueBatch puts a batch into the outbox of tree, once.
func (s *Service) queueBatch(tree overlay.Tree, held *poolEntry, isVerified bool) {
	if held.relayedTrees.Contains(tree) {
		return
	}
	held.relayedTrees.Add(tree)
	state := &s.trees[tree]
	if isVerified || s.view.Protocol < types.Protocol3 {
		state.outbox.batches = append(state.outbox.batches, held.Bytes)
	} else {
		state.outbox.unverifiedBatches = append(state.outbox.unverifiedBatches, held.Bytes)
	}
	if state.outboxBytes += len(held.Bytes); state.outboxBytes >= maxBundleBytes {
		s.flushOutbox(tree)
	}
}

// flushOutboxes sends the outboxes that are due, and sets a timer for the others.
func (s *Service) flushOutboxes() {
	for tree := range overlay.Tree(overlay.TreeCount) {
		state := &s.trees[tree]
		if state.isDue {
			state.isDue = false
			s.flushOutbox(tree)
		} else if state.outboxBytes > 0 && state.cancelFlush == nil {
			state.cancelFlush = s.config.Loop.PostAfter(min(maxBundleDelay, s.view.Parameters.GetBlockInterval()/4), func() { s.flushOutbox(tree) })
		}
	}
}

func (s *Service) flushOutbox(tree overlay.Tree) {
	state := &s.trees[tree]
	if state.cancelFlush != nil {
		state.cancelFlush()
	}
	if state.outboxBytes > 0 {
		children := s.config.Overlay.GetTopology().Children[tree]
		state.outbox.tree = tree
		s.sendMessage(&state.outbox, children...)
		s.counters.relayedMessages.Add(uint64(len(children)))
	}
	state.outbox, state.outboxBytes, state.cancelFlush = message{}, 0, nil
}
