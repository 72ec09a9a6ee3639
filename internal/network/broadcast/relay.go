package broadcast

import (
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/overlay"
)

const (
	// maxBundleBytes bounds the batches of one message.
	maxBundleBytes = 128 << 10
	maxPieceBytes  = 12 << 10
	// parentOverlap is how long a replaced parent's messages are still accepted.
	parentOverlap = time.Second
)

// treeState is this node's part in one tree.
type treeState struct {
	outbox      message
	outboxBytes int
	// pieceCount counts the pieces that this node has sent as a proposer.
	pieceCount int
	// lastParent is the latest parent that has sent a message.
	lastParent transport.PeerID
	suspicion  *suspicion
}

// sendStripes sends each batch of the proposer's slice to the roots of its tree at this site.
func (s *Service) sendStripes(entries []*poolEntry) {
	var stripes [overlay.TreeCount][][]byte
	for _, held := range entries {
		stripes[held.Key.GetTree()] = append(stripes[held.Key.GetTree()], held.Bytes)
	}
	topology := s.config.Overlay.GetTopology()
	var neighbours []transport.PeerID
	for index, validator := range s.view.Validators.GetValidators() {
		if s.view.IsAvailable(index) && s.config.Overlay.IsAtSite(validator.NodeKey) {
			neighbours = append(neighbours, validator.NodeKey)
		}
	}
	for tree := range overlay.Tree(overlay.TreeCount) {
		if len(stripes[tree]) == 0 {
			continue
		}
		if stripeRoute == viaNeighbours {
			s.spreadStripe(tree, stripes[tree], neighbours)
			continue
		}
		roots := topology.Roots[tree]
		if !topology.RootTrees.Contains(tree) && stripeRoute == viaOwnRoot {
			roots = slices.DeleteFunc(slices.Clone(roots), func(root transport.PeerID) bool { return !s.config.Overlay.IsAtSite(root) })
		}
		s.sendMessage(&message{tree: tree, batches: stripes[tree]}, roots...)
	}
}

// crossSites passes a stripe from a proposer at this site to the roots of the other sites, whose links all such proposers share.
func (s *Service) crossSites(sender transport.PeerID, tree overlay.Tree, encoded [][]byte) {
	roots := s.config.Overlay.GetTopology().Roots[tree]
	if s.config.Overlay.IsAtSite(sender) && !slices.Contains(roots, sender) && stripeRoute == viaOwnRoot {
		s.sendMessage(&message{tree: tree, batches: encoded}, slices.DeleteFunc(slices.Clone(roots), s.config.Overlay.IsAtSite)...)
	}
}

// spreadStripe sends a stripe in pieces that fit TCP's initial window, each through another validator of this site.
func (s *Service) spreadStripe(tree overlay.Tree, stripe [][]byte, neighbours []transport.PeerID) {
	for len(stripe) > 0 {
		count, size := 1, len(stripe[0])
		for ; count < len(stripe) && size+len(stripe[count]) <= maxPieceBytes; count++ {
			size += len(stripe[count])
		}
		recipients := s.config.Overlay.GetTopology().Roots[tree]
		if state := &s.trees[tree]; len(neighbours) > 0 {
			recipients = nil
			for range min(pieceCopyCount, len(neighbours)) {
				state.pieceCount++
				recipients = append(recipients, neighbours[(state.pieceCount+int(tree)*len(neighbours)/overlay.TreeCount)%len(neighbours)])
			}
		}
		s.sendMessage(&message{tree: tree, isPiece: len(neighbours) > 0, batches: stripe[:count]}, recipients...)
		stripe = stripe[count:]
	}
}

// forwardPiece passes a proposer's piece to all roots of its tree.
func (s *Service) forwardPiece(sender transport.PeerID, piece *message) {
	if piece.tree != noTree && s.isProposer(sender) {
		s.sendMessage(&message{tree: piece.tree, batches: piece.batches}, s.config.Overlay.GetTopology().Roots[piece.tree]...)
	}
}

// isProposer reports whether peer proposes at this node's position or the next.
func (s *Service) isProposer(peer transport.PeerID) bool {
	return peer == s.proposer || peer == s.getProposer(s.round+1) || peer == s.view.Validators.GetValidator(s.view.PredictNextProposer(0)).NodeKey
}

// The routes by which a stripe can leave the proposer's site.
const (
	// viaOwnRoot uses the links between roots, which all proposers of a site share.
	viaOwnRoot = iota
	// direct uses the proposer's own links to the roots.
	direct
	// viaNeighbours uses the links of all validators of the site, with pieceCopyCount copies of each piece.
	viaNeighbours

	stripeRoute    = viaNeighbours
	pieceCopyCount = 1
)

// isStripeSource reports whether peer is another root of tree or a proposer, which may be one position ahead of this node.
func (s *Service) isStripeSource(peer transport.PeerID, tree overlay.Tree) bool {
	topology := s.config.Overlay.GetTopology()
	if tree == noTree || !topology.RootTrees.Contains(tree) {
		return false
	}
	return stripeRoute == viaNeighbours || slices.Contains(topology.Roots[tree], peer) || s.isProposer(peer)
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

// handleBatches takes batches from a parent, from a peer that was asked, and as a root from the source of a stripe.
func (s *Service) handleBatches(peer transport.PeerID, tree overlay.Tree, encoded [][]byte) {
	if len(encoded) == 0 {
		return
	}
	if s.isParent(peer, tree) {
		s.trees[tree].lastParent = peer
	} else if s.isStripeSource(peer, tree) {
		s.crossSites(peer, tree, encoded)
	} else if tree = noTree; !s.puller.askedPeers[peer] {
		return
	}
	batches := make([]Batch, len(encoded))
	for index := range encoded {
		batches[index] = NewBatch(encoded[index])
	}
	s.storeBatches(peer, tree, batches)
}

// storeBatches pools batches, queues them for the children of tree unless that is noTree, and completes the parts that
// waited for them.
func (s *Service) storeBatches(source transport.PeerID, tree overlay.Tree, batches []Batch) {
	var completed []*partState
	var answers peerGroups[Batch]
	for _, batch := range batches {
		held := s.pool.entries[batch.Key]
		if held == nil {
			if held = s.addBatch(source, batch); held == nil {
				s.counters.droppedBatches.Add(1)
				continue
			}
		}
		if missing := s.puller.missingBatches[batch.Key]; missing != nil {
			completed = append(completed, s.resolveMissingBatch(batch, missing, tree != noTree, &answers)...)
			s.queueBatch(batch.Key.GetTree(), held)
		}
		if tree != noTree {
			held.receivedTrees.Add(tree)
			s.queueBatch(tree, held)
		}
	}
	// Other nodes wait for these messages, so they precede the work on the parts.
	s.flushOutboxes()
	answers.visitAll(s.sendBatches)
	for _, part := range completed {
		s.rebuildPart(part)
	}
}

// addBatch stores a batch that a part needs even if the share of source is full, up to the size of two blocks a round.
func (s *Service) addBatch(source transport.PeerID, batch Batch) *poolEntry {
	added := s.pool.addEntry(batch, source, s.getNow())
	if added == nil && s.puller.missingBatches[batch.Key] != nil && s.puller.admittedBytes < 2*int(s.view.Parameters.MaxBlockBytes) {
		s.puller.admittedBytes += len(batch.Bytes)
		return s.pool.addRetiredEntry(batch, s.positionCount)
	}
	return added
}

// queueBatch puts a batch into the outbox of tree, once.
func (s *Service) queueBatch(tree overlay.Tree, held *poolEntry) {
	if held.relayedTrees.Contains(tree) {
		return
	}
	held.relayedTrees.Add(tree)
	state := &s.trees[tree]
	state.outbox.batches = append(state.outbox.batches, held.Bytes)
	if state.outboxBytes += len(held.Bytes); state.outboxBytes >= maxBundleBytes {
		s.flushOutbox(tree)
	}
}

func (s *Service) flushOutboxes() {
	for tree := range overlay.Tree(overlay.TreeCount) {
		s.flushOutbox(tree)
	}
}

func (s *Service) flushOutbox(tree overlay.Tree) {
	state := &s.trees[tree]
	if state.outboxBytes > 0 {
		children := s.config.Overlay.GetTopology().Children[tree]
		state.outbox.tree = tree
		s.sendMessage(&state.outbox, children...)
		s.counters.relayedMessages.Add(uint64(len(children)))
	}
	state.outbox, state.outboxBytes = message{}, 0
}
