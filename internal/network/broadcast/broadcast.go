// Package broadcast moves the parts of a block from its proposer to every validator.
//
// The proposer signs a header for each part. The header fixes the part's hash, how it is cut into
// shards and the relay tree of each shard, so every receiver understands every Mode, and no peer
// can make a node relay more than the proposer planned. A node that misses a part pulls it.
package broadcast

import (
	"cmp"
	"maps"
	"sync/atomic"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/eventloop"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// MaxPartBytes bounds one part. It is above types.MaxSliceBytes for the evidence part.
	MaxPartBytes = 16 << 20
	// maxStreamParts bounds the parts of one round: the slices and a few others.
	maxStreamParts = types.MaxBlockSlices + 8
	// maxQueuedBytes bounds the messages that wait for the loop.
	maxQueuedBytes = 128 << 20
)

// Part is a complete part whose Hash is the SHA-256 of Data. Nobody may modify Data.
type Part struct {
	Height types.Height
	Round  types.Round
	Index  uint32
	Hash   types.Hash
	Data   []byte
	// IsPulled marks an answer to Fetch, which has no Round and Index. Otherwise the proposer of
	// Round has signed all fields, by whatever path the part arrived.
	IsPulled bool
}

// Config holds the dependencies and options of a Service. A zero option selects its default.
type Config struct {
	Loop    eventloop.Loop
	Network transport.Network
	ChainID types.Hash
	NodeKey *crypto.Ed25519PrivateKey
	// OnPart runs on Loop for each part of the current height up to the current round, in any order.
	// It is not called for the node's own Publish. One hash can be delivered more than once.
	OnPart func(Part)

	// Mode selects how this node publishes. The default is DefaultMode.
	Mode Mode
	// UplinkBytesPerSecond is the bandwidth that ModeTree plans for. The default is 1 Gbit/s.
	UplinkBytesPerSecond int
	// ErasureRelayCount is the number of shards of ModeErasure, at most 128. The default is 32.
	ErasureRelayCount int
	// ErasureExpansion is the ratio of all shards to data shards, from 1 to 4. The default is 2.
	ErasureExpansion float64
}

// Service is the broadcast state of one node. All methods are thread-safe: they post to the loop.
type Service struct {
	config      Config
	self        transport.PeerID
	queuedBytes atomic.Int64
	counters    counters

	view    *schedule.View
	round   types.Round
	streams map[streamKey]*stream
	// contents holds every complete part that this node serves.
	contents map[types.Hash]*content
	// mutedPeers sent an invalid message in this round. Their messages are dropped unread.
	mutedPeers map[transport.PeerID]bool
	future     futureBuffer
	puller     puller
	coder      shardCoder
	publishing publishRate
}

type streamKey struct {
	height types.Height
	round  types.Round
}

// New returns a Service that buffers messages until the first SetView.
func New(config Config) *Service {
	config.Mode = cmp.Or(config.Mode, DefaultMode)
	config.UplinkBytesPerSecond = cmp.Or(max(config.UplinkBytesPerSecond, 0), DefaultUplinkBytesPerSecond)
	config.ErasureRelayCount = min(cmp.Or(max(config.ErasureRelayCount, 0), DefaultErasureRelayCount), MaxShardCount)
	config.ErasureExpansion = min(max(cmp.Or(config.ErasureExpansion, DefaultErasureExpansion), 1), MaxExpansion)
	self := config.NodeKey.GetPublicKey()
	return &Service{
		config:     config,
		self:       self,
		streams:    map[streamKey]*stream{},
		contents:   map[types.Hash]*content{},
		mutedPeers: map[transport.PeerID]bool{},
		puller:     newPuller(self),
	}
}

// SetView enters round 0 of the height of view, if that is above the current height. The parts of
// the previous height stay available to slower peers.
func (s *Service) SetView(view *schedule.View) {
	s.config.Loop.Post(func() {
		if view.GetHeight() <= s.getHeight() {
			return
		}
		s.view, s.round = view, 0
		s.puller.reset()
		s.enterPosition()
	})
}

// SetRound enters round of the current height, if that is above the current round.
func (s *Service) SetRound(round types.Round) {
	s.config.Loop.Post(func() {
		if s.view == nil || round <= s.round {
			return
		}
		s.round = round
		if current := s.streams[streamKey{s.getHeight(), round}]; current != nil {
			for _, part := range current.undelivered {
				s.config.OnPart(part)
			}
			current.undelivered = nil
		}
		s.enterPosition()
	})
}

// Publish sends data, of 1 to MaxPartBytes bytes, to every validator. Only the proposer of round at
// the current height may call it. Receivers infer losses from gaps among the indexes below
// types.MaxBlockSlices, so those must be consecutive from 0.
func (s *Service) Publish(height types.Height, round types.Round, index uint32, data []byte) {
	s.config.Loop.Post(func() {
		if s.view != nil && height == s.getHeight() && len(data) > 0 && len(data) <= MaxPartBytes {
			s.publishPart(round, index, data)
		}
	})
}

// Retain serves data, whose SHA-256 is hash, to peers until the height after height is decided.
func (s *Service) Retain(height types.Height, hash types.Hash, data []byte) {
	s.config.Loop.Post(func() { s.storeContent(hash, data, streamKey{height: height}).isRetained = true })
}

// Fetch delivers the parts with hashes. It pulls those that have not arrived after delay, from
// sources and other validators in turn, until they arrive or the height passes. A positive delay is
// extended while pushed parts tend to arrive later than that.
func (s *Service) Fetch(height types.Height, hashes []types.Hash, sources []transport.PeerID, delay time.Duration) {
	s.config.Loop.Post(func() {
		if s.view == nil || height != s.getHeight() {
			return
		}
		if delay > 0 {
			delay = max(delay, s.puller.gapDelay)
		}
		for _, hash := range hashes {
			if held := s.contents[hash]; held != nil {
				s.deliverFetched(hash, held.data)
			} else {
				s.schedulePull(pullKey{isByHash: true, hash: hash}, sources, delay)
			}
		}
	})
}

// HandleMessage receives a message of the transport.Broadcast channel.
func (s *Service) HandleMessage(peer transport.PeerID, payload []byte) {
	size := int64(len(payload))
	isQueued := s.queuedBytes.Add(size) <= maxQueuedBytes && s.config.Loop.TryPost(func() {
		s.queuedBytes.Add(-size)
		s.processMessage(peer, payload)
	})
	if !isQueued {
		s.queuedBytes.Add(-size)
		s.counters.droppedMessages.Add(1)
	}
}

func (s *Service) processMessage(peer transport.PeerID, payload []byte) {
	if s.mutedPeers[peer] {
		return
	}
	decoded, err := decodeMessage(payload)
	switch message := decoded.(type) {
	case *shardMessage:
		err = s.handleShard(peer, message, payload)
	case *requestMessage:
		s.handleRequest(peer, message)
	case *responseMessage:
		err = s.handleResponse(peer, message)
	}
	if err != nil {
		s.mutedPeers[peer] = true
		s.counters.invalidMessages.Add(1)
	}
}

// getHeight returns 0 before the first view.
func (s *Service) getHeight() types.Height {
	if s.view == nil {
		return 0
	}
	return s.view.GetHeight()
}

// enterPosition discards what the new height or round makes obsolete, and replays the buffered shards.
func (s *Service) enterPosition() {
	height := s.getHeight()
	isOldRound := func(key streamKey) bool { return key.height == height && s.isPastRound(key.round) }
	maps.DeleteFunc(s.streams, func(key streamKey, _ *stream) bool { return key.height+1 < height || isOldRound(key) })
	maps.DeleteFunc(s.contents, func(_ types.Hash, held *content) bool {
		held.serveCounts = nil
		return held.position.height+1 < height || (isOldRound(held.position) && !held.isRetained)
	})
	clear(s.mutedPeers)
	for _, buffered := range s.future.takeAll() {
		s.processMessage(buffered.peer, buffered.payload)
	}
}

// isPastRound reports whether round is before the previous one. Such parts are only pulled by hash.
func (s *Service) isPastRound(round types.Round) bool {
	return round < s.round && s.round-round > 1
}

// isFutureRound reports whether round is after the next one.
func (s *Service) isFutureRound(round types.Round) bool {
	return round > s.round && round-s.round > 1
}

func (s *Service) getPeer(validatorIndex int) transport.PeerID {
	return s.view.Validators.GetValidator(validatorIndex).NodeKey
}

func (s *Service) sendPayload(peer transport.PeerID, payload []byte) {
	s.config.Network.Send(peer, transport.Broadcast, payload)
}
