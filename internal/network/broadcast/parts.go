package broadcast

import (
	"bytes"
	"maps"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// partState is a part that this node holds or wants.
type partState struct {
	hash types.Hash
	// data is nil until the part is complete.
	data []byte
	// keys is nil unless the part is a slice whose bundles are known. They are unproven while data is nil.
	keys []Key
	// keySource has stated keys, and is charged for the work that they cause.
	keySource transport.PeerID
	// isReceivedWhole says that a peer has sent the data, so that the pool may lack its bundles.
	isReceivedWhole bool
	// position is the latest round that needed the part, which decides when it is discarded.
	position   streamKey
	isRetained bool
	// deliveries holds what OnPart receives, but for the data, once the part is complete.
	deliveries []Part
	pull       *pull
	// keyCopies and dataCopies limit the two kinds of answer.
	keyCopies, dataCopies copyBudgets
}

func (s *Service) getPart(hash types.Hash, position streamKey) *partState {
	part := s.parts[hash]
	if part == nil {
		part = &partState{hash: hash}
		s.parts[hash] = part
	}
	if position.height > part.position.height || (position.height == part.position.height && position.round > part.position.round) {
		part.position = position
	}
	return part
}

// Retain serves data, whose types.HashPart is hash, to peers until the height after height is decided.
func (s *Service) Retain(height types.Height, hash types.Hash, data []byte) {
	s.config.Loop.Post(func() {
		part := s.getPart(hash, streamKey{height: height})
		if part.isRetained = true; part.data == nil {
			part.keys = nil
			s.completePart(part, data, nil)
		}
	})
}

func (s *Service) discardObsoleteParts() {
	height := s.getHeight()
	maps.DeleteFunc(s.streams, func(key streamKey, _ *stream) bool { return key.height < height || s.isPastRound(key.round) })
	maps.DeleteFunc(s.parts, func(_ types.Hash, part *partState) bool {
		isObsolete := part.position.height+1 < height || (part.position.height < height && part.data == nil) ||
			(part.position.height == height && s.isPastRound(part.position.round) && !part.isRetained)
		if isObsolete {
			s.cancelPull(part)
		}
		return isObsolete
	})
}

// assembleSignedPart delivers a part that proposer has streamed, as soon as its bundles are here.
func (s *Service) assembleSignedPart(signed *signedPart, proposer transport.PeerID) {
	part := s.getPart(signed.hash, signed.streamKey)
	part.deliveries = append(part.deliveries, Part{Height: signed.height, Round: signed.round, Index: signed.index, Hash: signed.hash})
	if part.data != nil {
		s.completePart(part, part.data, nil)
		return
	}
	// The proposer of the previous round may not replace the keys of the current one.
	isOverruled := len(signed.keys) > 0 && part.keys != nil && signed.round < part.position.round
	if !isOverruled && s.applyBody(part, signed.body, proposer) && part.data == nil {
		s.startPull(part, []transport.PeerID{proposer}, s.puller.delay)
		s.scheduleRootPull(part, proposer)
	}
}

// applyBody completes part from content, or notes the bundles that it still needs. It returns false if content is
// proven not to be that part.
func (s *Service) applyBody(part *partState, content body, source transport.PeerID) bool {
	if len(content.keys) == 0 {
		data := bytes.Clone(content.data) // The part must not retain the rest of its message.
		hash, bundles := types.HashPart(data)
		if len(data) == 0 || hash != part.hash {
			return false
		}
		s.cancelPull(part)
		part.keys, part.isReceivedWhole = nil, true
		s.completePart(part, data, bundles)
		return true
	}
	s.forgetMissingBundles(part)
	if part.keys, part.keySource = content.keys, source; s.noteMissingBundles(part) == 0 {
		s.rebuildPart(part)
	}
	return true
}

// rebuildPart completes a slice all of whose bundles have been in the pool. If they do not give its hash, only its data can.
func (s *Service) rebuildPart(part *partState) {
	if part.data != nil {
		return
	}
	entries, bundles := make([]*poolEntry, len(part.keys)), make([]types.EncodedBundle, len(part.keys))
	for index, key := range part.keys {
		if entries[index] = s.pool.entries[key]; entries[index] == nil {
			s.noteMissingBundles(part) // It has expired meanwhile.
			return
		}
		bundles[index] = entries[index].EncodedBundle
	}
	size := types.GetSliceSize(bundles)
	// Keys can repeat, so a few of them can describe far more than a block.
	if s.puller.rebuiltBytes[part.keySource] += size; size > types.MaxSliceBytes || s.puller.rebuiltBytes[part.keySource] > maxRebuiltBlocks*int(s.view.Parameters.MaxBlockBytes) {
		part.keys, part.getPull().hasDoubtfulKeys = nil, true
		return
	}
	data, rebuiltHash := types.EncodeSlice(bundles)
	if rebuiltHash != part.hash {
		part.keys, part.getPull().hasDoubtfulKeys = nil, true
		return
	}
	s.completePart(part, data, bundles)
	s.relaySliceBundles(entries)
}

// completePart stores and delivers the verified data of part. bundles is Part.Bundles.
func (s *Service) completePart(part *partState, data []byte, bundles []types.EncodedBundle) {
	if len(part.deliveries) > 0 && part.data == nil {
		if part.pull != nil && part.pull.attemptCount > 0 {
			s.counters.pulledParts.Add(1)
		} else {
			s.counters.pushedParts.Add(1)
		}
	}
	s.cancelPull(part)
	deliveries := part.deliveries
	part.data, part.deliveries = data, nil
	// A streamed part serves a Fetch too.
	if slices.ContainsFunc(deliveries, func(delivery Part) bool { return !delivery.IsPulled }) {
		deliveries = slices.DeleteFunc(deliveries, func(delivery Part) bool { return delivery.IsPulled })
	}
	for _, delivery := range deliveries {
		delivery.Data, delivery.Bundles = data, bundles
		s.config.OnPart(delivery)
	}
}
