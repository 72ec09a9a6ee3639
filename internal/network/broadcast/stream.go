package broadcast

import (
	"bytes"
	"errors"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// maxRelayedBlocks bounds, in blocks of the largest size, what one proposer can make a node upload
// in one round. An honest proposer's average is 1 in ModeTree and the expansion in ModeErasure.
const maxRelayedBlocks = 8

var (
	errInvalidHeader = errors.New("part header is not signed by the proposer of its round")
	errInvalidData   = errors.New("data does not match its hash")
)

// stream holds the parts that the proposer of one round has published.
type stream struct {
	proposer int
	parts    map[uint32]*assembly
	// undelivered holds the complete parts of a round that this node has not entered yet.
	undelivered []Part
	// nextIndex is one above the highest slice index seen.
	nextIndex               uint32
	partBytes, relayedBytes int
}

// assembly is one part, from its first valid shard on.
type assembly struct {
	header *header
	route  *route
	// seenShards holds the indexes of the shards that were verified and, if required, relayed.
	seenShards types.Bitmap
	// shards is nil once the part is complete or has failed to decode.
	shards     [][]byte
	isComplete bool
	// requestTime is the time at which this node first asked for the part, or 0.
	requestTime time.Duration
}

// getStream returns the stream of a round at the current height.
func (s *Service) getStream(round types.Round) *stream {
	key := streamKey{s.getHeight(), round}
	if s.streams[key] == nil {
		s.streams[key] = &stream{proposer: s.view.GetProposer(round), parts: map[uint32]*assembly{}}
	}
	return s.streams[key]
}

func (s *Service) publishPart(round types.Round, index uint32, data []byte) {
	current, validatorCount := s.getStream(round), s.view.Validators.GetCount()
	h := &header{streamKey: streamKey{s.getHeight(), round}, index: index, size: len(data), hash: crypto.HashBytes(data)}
	h.skipped = types.NewBitmap(validatorCount)
	for validator := range validatorCount {
		if validator != current.proposer && (!s.view.IsAvailable(validator) || !s.isConnected(validator)) {
			h.skipped.Add(validator)
		}
	}
	h.plan = s.planPart(len(data), validatorCount-1, validatorCount-1-h.skipped.GetCount())
	messages := newShardMessages(h, s.coder.splitPart(h, data))
	h.sign(s.config.ChainID, s.config.NodeKey)

	part := s.addAssembly(current, h)
	held := s.storePart(part, data)
	held.pushedPeers, held.graceEndTime = nil, s.config.Loop.GetMonotonicTime()+pushGracePeriod
	for _, message := range messages {
		payload := message.encode()
		for _, target := range part.route.getTargets(message.shardIndex, rootPosition, s.isConnected) {
			s.sendPayload(s.getPeer(target), payload)
			if len(messages) == 1 {
				held.pushedPeers = append(held.pushedPeers, s.getPeer(target))
			}
		}
	}
	s.counters.publishedParts.Add(1)
}

func (s *Service) isConnected(validator int) bool {
	return s.config.Network.IsConnected(s.getPeer(validator))
}

// addAssembly registers an authentic header.
func (s *Service) addAssembly(current *stream, h *header) *assembly {
	self, isValidator := s.view.Validators.FindNodeKey(s.self)
	if !isValidator {
		self = -1
	}
	// The header must not retain the message that carried it.
	h.encoded, h.skipped = bytes.Clone(h.encoded), bytes.Clone(h.skipped)
	part := &assembly{
		header:     h,
		route:      newRoute(h, s.view.Validators.GetCount(), current.proposer, self),
		seenShards: types.NewBitmap(h.getShardCount()),
		shards:     make([][]byte, h.getShardCount()),
	}
	current.parts[h.index] = part
	current.partBytes += h.size
	return part
}

// admitHeader returns the assembly of a header of the current height. It returns nil, without an
// error, for a header that is obsolete, that exceeds the limits of its stream, or whose index is in
// use: an honest relay can forward those from a faulty proposer.
func (s *Service) admitHeader(h *header) (*assembly, error) {
	if h.height != s.getHeight() || s.isPastRound(h.round) || s.isFutureRound(h.round) {
		return nil, nil
	}
	current := s.getStream(h.round)
	if part := current.parts[h.index]; part != nil {
		if !bytes.Equal(part.header.encoded, h.encoded) {
			return nil, nil
		}
		return part, nil
	}
	if len(current.parts) >= maxStreamParts || current.partBytes+h.size > int(s.view.Parameters.MaxBlockBytes)+MaxPartBytes {
		return nil, nil
	}
	if !h.skipped.Fits(s.view.Validators.GetCount()) || !h.isSignedBy(s.config.ChainID, s.getPeer(current.proposer)) {
		return nil, errInvalidHeader
	}
	part := s.addAssembly(current, h)
	s.detectGaps(current, h)
	return part, nil
}

// handleShard verifies a shard, and only then relays and stores it.
func (s *Service) handleShard(peer transport.PeerID, message *shardMessage, payload []byte) error {
	h := message.header
	if h.height > s.getHeight() || (h.height == s.getHeight() && s.isFutureRound(h.round)) {
		s.bufferFutureShard(peer, h.height, payload)
		return nil
	}
	if s.view == nil {
		return nil
	}
	part, err := s.admitHeader(h)
	if part == nil || part.seenShards.Contains(message.shardIndex) {
		return err
	}
	s.puller.observePush(part, s.config.Loop.GetMonotonicTime())
	position, isRelay := part.route.findOwnPosition(message.shardIndex)
	if part.shards == nil && !isRelay {
		return nil
	}
	if !message.matchesHeader() {
		return errInvalidData
	}
	part.seenShards.Add(message.shardIndex)
	current := s.getStream(h.round)
	if isRelay {
		s.relayShard(current, part.route.getTargets(message.shardIndex, position, s.isConnected), payload)
	}
	if peer != s.getPeer(current.proposer) {
		s.puller.observeRelay(peer)
	}
	if part.shards == nil {
		return nil
	}
	part.shards[message.shardIndex] = message.data
	if part.seenShards.GetCount() == h.dataShardCount {
		data, isValid := s.coder.joinShards(part.header, part.shards)
		if part.shards = nil; isValid {
			s.counters.pushedParts.Add(1)
			s.completePart(part, data)
		}
	}
	return nil
}

func (s *Service) relayShard(current *stream, targets []int, payload []byte) {
	if current.relayedBytes > maxRelayedBlocks*max(int(s.view.Parameters.MaxBlockBytes), MaxPartBytes) {
		return
	}
	current.relayedBytes += len(targets) * len(payload)
	for _, target := range targets {
		s.sendPayload(s.getPeer(target), payload)
	}
	s.counters.relayedMessages.Add(uint64(len(targets)))
}

func (s *Service) storePart(part *assembly, data []byte) *content {
	part.shards, part.isComplete = nil, true
	held := s.storeContent(part.header.hash, data, part.header.streamKey)
	held.header = part.header
	return held
}

// completePart stores and delivers the verified data of part, and ends its pulls.
func (s *Service) completePart(part *assembly, data []byte) {
	h := part.header
	s.storePart(part, data)
	gapPull := s.finishPull(pullKey{stream: h.streamKey, index: h.index})
	hashPull := s.finishPull(pullKey{isByHash: true, hash: h.hash})
	part.requestTime = max(gapPull.getRequestTime(), hashPull.getRequestTime())
	if part.seenShards.GetCount() >= h.dataShardCount {
		s.puller.observePush(part, s.config.Loop.GetMonotonicTime())
	}
	delivered := Part{Height: h.height, Round: h.round, Index: h.index, Hash: h.hash, Data: data}
	if h.round > s.round {
		next := s.getStream(h.round)
		next.undelivered = append(next.undelivered, delivered)
	} else {
		s.config.OnPart(delivered)
	}
	if hashPull != nil && h.round != s.round {
		s.deliverFetched(h.hash, data)
	}
}

func (s *Service) deliverFetched(hash types.Hash, data []byte) {
	s.config.OnPart(Part{Height: s.getHeight(), Hash: hash, Data: data, IsPulled: true})
}
