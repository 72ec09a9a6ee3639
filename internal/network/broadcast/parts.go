package broadcast

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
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

// Retain serves data, whose SHA-256 is hash, to peers until the height after height is decided.
func (s *Service) Retain(height types.Height, hash types.Hash, data []byte) {
	s.config.Loop.Post(func() {
		part := s.getPart(hash, streamKey{height: height})
		if part.isRetained = true; part.data == nil {
			part.keys = nil
			s.completePart(part, data)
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
		s.completePart(part, part.data)
		return
	}
	// The proposer of the previous round may not replace the keys of the current one.
	isOverruled := len(signed.keys) > 0 && part.keys != nil && signed.round < part.position.round
	if !isOverruled && s.applyBody(part, signed.body, proposer) && part.data == nil {
		s.startPull(part, []transport.PeerID{proposer}, s.puller.delay)
	}
}

// applyBody completes part from content, or notes the bundles that it still needs. It returns false if content is
// proven not to be that part.
func (s *Service) applyBody(part *partState, content body, source transport.PeerID) bool {
	if len(content.keys) == 0 {
		if len(content.data) == 0 || crypto.HashBytes(content.data) != part.hash {
			return false
		}
		s.cancelPull(part)
		part.keys, part.isReceivedWhole = nil, true
		s.completePart(part, bytes.Clone(content.data)) // The part must not retain the rest of its message.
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
	entries, size := make([]*poolEntry, len(part.keys)), codec.GetUvarintSize(uint64(len(part.keys)))
	for index, key := range part.keys {
		if entries[index] = s.pool.entries[key]; entries[index] == nil {
			s.noteMissingBundles(part) // It has expired meanwhile.
			return
		}
		size += codec.GetUvarintSize(uint64(len(entries[index].Bytes))) + len(entries[index].Bytes)
	}
	// Keys can repeat, so a few of them can describe far more than a block.
	if s.puller.rebuiltBytes[part.keySource] += size; size > types.MaxSliceBytes || s.puller.rebuiltBytes[part.keySource] > maxRebuiltBlocks*int(s.view.Parameters.MaxBlockBytes) {
		part.keys, part.getPull().hasDoubtfulKeys = nil, true
		return
	}
	data := binary.AppendUvarint(make([]byte, 0, size), uint64(len(entries)))
	for _, held := range entries {
		data = codec.AppendBytes(data, held.Bytes)
	}
	if crypto.HashBytes(data) != part.hash {
		part.keys, part.getPull().hasDoubtfulKeys = nil, true
		return
	}
	s.completePart(part, data)
	s.relaySliceBundles(entries)
}

// completePart stores and delivers the verified data of part.
func (s *Service) completePart(part *partState, data []byte) {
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
		delivery.Data = data
		s.config.OnPart(delivery)
	}
}
