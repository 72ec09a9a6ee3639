package broadcast

import (
	"bytes"
	"errors"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/overlay"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// A signed part of up to maxRepeatedPartBytes travels down every tree, with the bundles that it releases. A larger one
	// takes two trees. Up to maxAnnouncedPartBytes it still goes to every root, which then sends its outbox.
	maxRepeatedPartBytes  = 4 << 10
	maxAnnouncedPartBytes = 128 << 10
)

var errInvalidSignature = errors.New("part is not signed by the proposer of its round")

// stream holds the parts that the proposer of one round has signed.
type stream struct {
	parts               map[uint32]*streamedPart
	keyCount, dataBytes int
}

type streamedPart struct {
	encoded []byte
	// pendingTrees holds the trees down which this node has yet to relay it.
	pendingTrees overlay.TreeSet
}

func (p *signedPart) getTrees() (trees overlay.TreeSet) {
	first := overlay.Tree((uint64(p.height) + uint64(p.index)) % overlay.TreeCount)
	for offset := range overlay.TreeCount {
		if len(p.encoded) <= maxRepeatedPartBytes || offset%(overlay.TreeCount/2) == 0 {
			trees.Add(first.Add(offset))
		}
	}
	return trees
}

// Publish sends data, of 1 to MaxPartBytes bytes, to every validator. Only the proposer of round at
// the current height may call it. An index below types.MaxBlockSlices is that of a slice.
func (s *Service) Publish(height types.Height, round types.Round, index uint32, data []byte) {
	hash, bundles := types.HashPart(data)
	s.postPart(Part{Height: height, Round: round, Index: index, Hash: hash, Data: data, Bundles: bundles})
}

// PublishSlice is Publish of slice.Bytes, without hashing them.
func (s *Service) PublishSlice(height types.Height, round types.Round, index uint32, slice *types.Slice) {
	s.postPart(Part{Height: height, Round: round, Index: index, Hash: slice.Hash, Data: slice.Bytes, Bundles: types.ListEncodedBundles(slice.Bundles)})
}

func (s *Service) postPart(part Part) {
	s.config.Loop.Post(func() {
		if s.view != nil && part.Height == s.getHeight() && len(part.Data) > 0 && len(part.Data) <= MaxPartBytes {
			s.publishPart(&signedPart{streamKey: streamKey{part.Height, part.Round}, index: part.Index, hash: part.Hash}, part.Data, part.Bundles)
		}
	})
}

func (s *Service) publishPart(signed *signedPart, data []byte, bundles []types.EncodedBundle) {
	var entries []*poolEntry
	if signed.index < types.MaxBlockSlices {
		entries = s.poolSliceBundles(addKeys(bundles))
	}
	for _, held := range entries {
		signed.keys = append(signed.keys, held.Key)
	}
	if len(signed.keys) == 0 {
		signed.data = data
	}
	signed.sign(s.config.ChainID, s.config.NodeKey)
	var roots []transport.PeerID
	for tree, peers := range s.config.Overlay.GetTopology().Roots {
		for _, root := range peers {
			if (len(signed.encoded) <= maxAnnouncedPartBytes || signed.getTrees().Contains(overlay.Tree(tree))) && !slices.Contains(roots, root) {
				roots = append(roots, root)
			}
		}
	}
	s.sendMessage(&message{tree: noTree, signedParts: [][]byte{signed.encoded}}, roots...)
	s.relaySignedPart(s.addToStream(signed), noTree)
	own := s.getPart(signed.hash, signed.streamKey)
	s.completePart(own, data, nil)
	own.keys = signed.keys
	s.relaySliceBundles(entries)
	s.flushOutboxes()
	s.counters.publishedParts.Add(1)
}

// poolSliceBundles returns the entries of the bundles of a complete slice, and adds those that the pool lacks.
func (s *Service) poolSliceBundles(bundles []Bundle) []*poolEntry {
	entries := make([]*poolEntry, len(bundles))
	for index, bundle := range bundles {
		if entries[index] = s.pool.entries[bundle.Key]; entries[index] == nil {
			entries[index] = s.pool.addRetiredEntry(bundle, s.getNow(), s.positionCount)
		}
	}
	return entries
}

func (s *Service) getStream(key streamKey) *stream {
	if s.streams[key] == nil {
		s.streams[key] = &stream{parts: map[uint32]*streamedPart{}}
	}
	return s.streams[key]
}

// addToStream registers an authentic part. Its root releases the outboxes that may hold the part's bundles.
func (s *Service) addToStream(signed *signedPart) *streamedPart {
	current, added := s.getStream(signed.streamKey), &streamedPart{encoded: signed.encoded, pendingTrees: signed.getTrees()}
	current.parts[signed.index] = added
	current.keyCount, current.dataBytes = current.keyCount+len(signed.keys), current.dataBytes+len(signed.data)
	if len(signed.keys) > 0 {
		s.listener.HandleStreamedSlice(signed.height, signed.round, signed.hash, signed.keys)
	}
	for tree := range s.trees {
		s.trees[tree].isDue = true
	}
	return added
}

// relaySignedPart queues a part for the trees of which this node is a root, and for the tree by which it came.
func (s *Service) relaySignedPart(part *streamedPart, sourceTree overlay.Tree) {
	rootTrees := s.config.Overlay.GetTopology().RootTrees
	for tree := range overlay.Tree(overlay.TreeCount) {
		if part.pendingTrees.Contains(tree) && (tree == sourceTree || rootTrees.Contains(tree)) {
			part.pendingTrees.Remove(tree)
			state := &s.trees[tree]
			if state.outboxBytes+len(part.encoded) > 2*maxOutboxBytes || len(state.outbox.signedParts) == maxStreamParts {
				s.flushOutbox(tree)
			}
			state.outbox.signedParts, state.outboxBytes, state.isDue = append(state.outbox.signedParts, part.encoded), state.outboxBytes+len(part.encoded), true
		}
	}
}

// handleSignedPart verifies a part, and only then relays it. It ignores a part that is obsolete, that exceeds the
// limits of its stream, or whose index is in use: an honest relay can forward those from a faulty proposer.
func (s *Service) handleSignedPart(peer transport.PeerID, tree overlay.Tree, encoded []byte) error {
	signed, err := decodeSignedPart(encoded)
	switch {
	case err != nil:
		return err
	case signed.height > s.getHeight() || (signed.height == s.getHeight() && signed.round > s.round):
		s.bufferFuturePart(futurePart{peer: peer, tree: tree, encoded: encoded}, signed.height)
		return nil
	case s.view == nil || signed.height < s.getHeight() || s.isPastRound(signed.round):
		return nil
	}
	if !s.isParent(peer, tree) {
		tree = noTree
	}
	current, proposer := s.getStream(signed.streamKey), s.getProposer(signed.round)
	if known := current.parts[signed.index]; known != nil {
		if bytes.Equal(known.encoded, encoded) {
			s.relaySignedPart(known, tree)
		}
		return nil
	}
	if len(current.parts) >= maxStreamParts || current.dataBytes+len(signed.data) > MaxPartBytes ||
		uint64(current.keyCount+len(signed.keys)) > s.view.Parameters.MaxBlockSignatures {
		return nil
	}
	// The proposer's own link authenticates it to this node, but the children will check the signature.
	if !signed.isSignedBy(s.config.ChainID, proposer) {
		return errInvalidSignature
	}
	signed.encoded = bytes.Clone(encoded) // The part must not retain the rest of its message.
	s.relaySignedPart(s.addToStream(signed), tree)
	s.flushOutboxes()
	s.assembleSignedPart(signed, proposer)
	return nil
}

// isPastRound reports whether round is before the previous one. Such parts are only pulled by hash.
func (s *Service) isPastRound(round types.Round) bool {
	return round < s.round && s.round-round > 1
}
