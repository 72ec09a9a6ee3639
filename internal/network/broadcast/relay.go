package broadcast

import (
	"bytes"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/limits"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/overlay"
)

const (
	// A root holds bundles until a part passes, for at most maxOutboxDelay or a quarter of a block interval, or up
	// to maxOutboxBytes. Only the proposer needs them sooner, and it is sent them at once.
	maxOutboxDelay = limits.MaxRelayDelay
	maxOutboxBytes = 128 << 10
	// detourDelay is how long a bundle that is sent to another tree than its own waits for its arrival by its own.
	// Otherwise one peer could send every bundle down every tree.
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
	// lastParent is the latest parent that has sent a bundle, at lastBundleTime. lastMessageTime is when a parent last sent anything.
	lastParent                      transport.PeerID
	lastBundleTime, lastMessageTime time.Duration
	// silentParent is the last parent that was avoided, until it sends a message.
	silentParent transport.PeerID
	// isAudited says that a judgement of the parent is scheduled.
	isAudited bool
	// invalidSource is the last parent below the root that has sent an invalid bundle, which this node found at invalidTime.
	invalidSource transport.PeerID
	invalidTime   time.Duration
	// slowUntil is the end of the root's claim that its uplink is slow.
	slowUntil time.Duration
}

// Relay sends bundles down tree, of which this node is a root. The caller has verified them.
func (s *Service) Relay(tree overlay.Tree, bundles []Bundle) {
	var own, detoured []Bundle
	for _, bundle := range bundles {
		if bundle.Key.GetTree() == tree {
			own = append(own, bundle)
		} else {
			detoured = append(detoured, bundle)
		}
	}
	if len(own) > 0 {
		s.config.Loop.Post(func() { s.relayAsRoot(tree, own) })
	}
	if len(detoured) > 0 {
		s.config.Loop.PostAfter(detourDelay, func() {
			s.relayAsRoot(tree, slices.DeleteFunc(detoured, func(bundle Bundle) bool { return s.pool.entries[bundle.Key] != nil }))
		})
	}
}

func (s *Service) relayAsRoot(tree overlay.Tree, bundles []Bundle) {
	if s.view == nil {
		return
	}
	bundles = slices.DeleteFunc(bundles, func(bundle Bundle) bool { return s.isRelayExcused(tree, s.pool.entries[bundle.Key]) })
	fresh := s.storeBundles(s.self, tree, bundles, true)
	if s.AreLinksSlow() {
		s.trees[tree].isDue = true
	} else if len(fresh) > 0 && s.proposer != s.self && s.config.Overlay.IsAtSite(s.proposer) && !transport.IsCongested(s.config.Network, s.proposer, transport.Broadcast) {
		s.sendBundles(s.proposer, fresh)
	}
	s.flushOutboxes()
}

// sendBundles sends bundles outside the trees, in messages of about maxOutboxBytes.
func (s *Service) sendBundles(peer transport.PeerID, bundles []Bundle) {
	content, byteCount := message{tree: noTree}, 0
	for index, bundle := range bundles {
		content.bundles, byteCount = append(content.bundles, bundle.Bytes), byteCount+len(bundle.Bytes)
		if byteCount >= maxOutboxBytes || index == len(bundles)-1 {
			s.sendMessage(&content, peer)
			content.bundles, byteCount = nil, 0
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

// handleBundles takes bundles from a parent, from a peer that was asked, and as a proposer from the roots of its site.
func (s *Service) handleBundles(peer transport.PeerID, tree overlay.Tree, encoded [][]byte, isVerified bool) {
	if len(encoded) == 0 {
		return
	}
	if s.isParent(peer, tree) {
		s.trees[tree].lastParent, s.trees[tree].isDue = peer, true
	} else if tree = noTree; !s.puller.isAsked(peer) && (s.proposer != s.self || !s.isRoot(peer)) {
		return
	}
	bundles := NewBundles(encoded)
	s.storeBundles(peer, tree, bundles, isVerified)
	s.deliverOfferedBundles(peer, bundles)
}

// storeBundles pools bundles, queues them for the children of tree unless that is noTree, and completes the parts that
// waited for them. It returns those that no block has used. Unless source claims that a root has verified them, they
// go to the children only once a slice names them.
func (s *Service) storeBundles(source transport.PeerID, tree overlay.Tree, bundles []Bundle, isVerified bool) (unused []Bundle) {
	topology := s.config.Overlay.GetTopology()
	var completed []*partState
	var answers peerGroups[Bundle]
	for _, bundle := range bundles {
		if tree != noTree {
			s.recordDelivery(tree, bundle.Key, isVerified)
		}
		held := s.pool.entries[bundle.Key]
		if held == nil {
			if held = s.addBundle(source, bundle); held == nil {
				s.counters.droppedBundles.Add(1)
				continue
			}
			s.recordNewBundle(len(bundle.Bytes))
		}
		if isVerified && tree != noTree && source != s.self && held.source == source {
			held.isVerifiedBySource = true
			s.judgeSource(held)
		}
		if tree != noTree {
			// A node that has just become a root has not verified what its former parent still sends.
			if held.receivedTrees.Add(tree); isVerified {
				s.queueBundle(tree, held, source == s.self || (!topology.RootTrees.Contains(tree) && !s.isDistrusted(tree, source)))
			}
		}
		if missing := s.puller.missingBundles[bundle.Key]; missing != nil {
			completed = append(completed, s.resolveMissingBundle(bundle, missing, source, tree != noTree, &answers)...)
			s.queueBundle(bundle.Key.GetTree(), held, false)
			s.trees[bundle.Key.GetTree()].isDue = true
		}
		if !held.isRetired {
			unused = append(unused, held.Bundle)
		}
	}
	// Other nodes wait for these messages, so they precede the work on the parts.
	s.flushOutboxes()
	answers.visitAll(s.sendBundles)
	for _, part := range completed {
		s.rebuildPart(part)
	}
	if len(unused) > 0 {
		s.listener.HandlePooledBundles(source, tree, unused)
	}
	return unused
}

// addBundle stores a bundle that a part needs even if the share of source is full, up to the size of two blocks a round.
func (s *Service) addBundle(source transport.PeerID, bundle Bundle) *poolEntry {
	if source != s.self {
		bundle.Bytes = bytes.Clone(bundle.Bytes) // The entry must not retain the rest of its message.
	}
	added := s.pool.addEntry(bundle, source, s.getNow())
	if added == nil && s.puller.missingBundles[bundle.Key] != nil && s.puller.admittedBytes < 2*int(s.view.Parameters.MaxBlockBytes) {
		s.puller.admittedBytes += len(bundle.Bytes)
		return s.pool.addRetiredEntry(bundle, s.getNow(), s.positionCount)
	}
	return added
}

// queueBundle puts a bundle into the outbox of tree, once.
func (s *Service) queueBundle(tree overlay.Tree, held *poolEntry, isVerified bool) {
	if held.relayedTrees.Contains(tree) {
		return
	}
	held.relayedTrees.Add(tree)
	state := &s.trees[tree]
	if isVerified {
		state.outbox.bundles = append(state.outbox.bundles, held.Bytes)
	} else {
		state.outbox.unverifiedBundles = append(state.outbox.unverifiedBundles, held.Bytes)
	}
	if state.outboxBytes += len(held.Bytes); state.outboxBytes >= maxOutboxBytes {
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
			state.cancelFlush = s.config.Loop.PostAfter(min(maxOutboxDelay, s.view.Parameters.GetBlockInterval()/4), func() { s.flushOutbox(tree) })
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
		state.outbox.tree, state.outbox.isSlow = tree, s.isTreeSlow(tree)
		s.sendMessage(&state.outbox, children...)
		s.counters.relayedMessages.Add(uint64(len(children)))
	}
	state.outbox, state.outboxBytes, state.cancelFlush = message{}, 0, nil
}
