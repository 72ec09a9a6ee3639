// Package broadcast brings every bundle to every validator before it is ordered, and then the proposer's order.
//
// The roots of the overlay relay bundles down their trees into each validator's pool. A proposer signs each slice as
// the keys of its bundles, and validators rebuild it from their pools. What a validator lacks it pulls through another
// tree, and it leaves a parent that should have sent it. See journal/data-path.md.
package broadcast

import (
	"errors"
	"maps"
	"sync/atomic"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/eventloop"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/inbox"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/limits"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/ratelimit"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/overlay"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// MaxPartBytes bounds one part. It is above types.MaxSliceBytes for the evidence part.
	MaxPartBytes = 16 << 20
	// maxStreamParts bounds the parts of one round: the slices and a few others.
	maxStreamParts = types.MaxBlockSlices + 8
	// mutePeriod is how long the messages of a peer that sent an invalid one are dropped unread.
	mutePeriod = 30 * time.Second
)

var inboxLimits = inbox.Limits{MaxPeerBytes: 32 << 20, MaxBytes: 128 << 20}

// Part is a complete part whose Hash is the types.HashPart of Data. Nobody may modify Data.
type Part struct {
	Height types.Height
	Round  types.Round
	Index  uint32
	Hash   types.Hash
	Data   []byte
	// Bundles is empty, or holds the bundles of Data for types.DecodeHashedSlice.
	Bundles []types.EncodedBundle
	// IsPulled marks an answer to Fetch, which has no Round and Index. Otherwise the proposer of
	// Round has signed all fields, by whatever path the part arrived.
	IsPulled bool
}

// Config holds the dependencies of a Service. The callbacks run on Loop.
type Config struct {
	Loop    eventloop.Loop
	Network transport.Network
	Overlay *overlay.Overlay
	ChainID types.Hash
	NodeKey *crypto.Ed25519PrivateKey
	Machine limits.Machine
	// OnPart receives each part of the current height up to the current round, in any order.
	// It is not called for the node's own Publish. One hash can be delivered more than once.
	OnPart func(Part)
	// GetPeerFirm is inbox.Inbox.GetFirm.
	GetPeerFirm func(transport.PeerID) string
}

// Service is the broadcast state of one node. All methods are thread-safe: they post to the loop.
type Service struct {
	config   Config
	self     transport.PeerID
	inbox    *inbox.Inbox
	counters counters
	listener Listener
	// lateBytes and slowUntil, which is the end of AreLinksSlow, are read off the loop.
	lateBytes, slowUntil atomic.Int64
	repairs              ratelimit.RepairBudget
	// The latest series of claims of a slow uplink lasted from firstSlowTime to lastSlowTime.
	firstSlowTime, lastSlowTime time.Duration

	view     *schedule.View
	round    types.Round
	proposer transport.PeerID
	// positionCount counts the heights and rounds that this node has entered.
	positionCount int
	mutedUntil    map[transport.PeerID]time.Duration

	pool    pool
	trees   [overlay.TreeCount]treeState
	streams map[streamKey]*stream
	parts   map[types.Hash]*partState
	future  futureBuffer
	puller  puller
	server  server
	offers  offerState
	// lastVerifiedTime is when a parent last sent a bundle that its root had verified.
	lastVerifiedTime time.Duration
	// audits holds those with a scheduled judgement.
	audits []*blockAudit
	stall  stallDetector
}

type streamKey struct {
	height types.Height
	round  types.Round
}

// New returns a Service that drops all but signed parts until the first SetView.
func New(config Config) *Service {
	s := &Service{
		config: config, self: config.NodeKey.GetPublicKey(), mutedUntil: map[transport.PeerID]time.Duration{},
		pool: newPool(), streams: map[streamKey]*stream{}, parts: map[types.Hash]*partState{}, puller: newPuller(),
		listener: nullListener{}, offers: offerState{requests: map[peerKey]int{}},
	}
	s.inbox = inbox.New(config.Loop, inboxLimits, s.processMessage)
	s.inbox.GetFirm = config.GetPeerFirm
	return s
}

// SetView enters round 0 of the height of view, if that is above the current height. The parts of
// the previous height stay available to slower peers.
func (s *Service) SetView(view *schedule.View) {
	s.config.Loop.Post(func() {
		if view.GetHeight() > s.getHeight() {
			s.view, s.round = view, 0
			s.pool.maxBytes = limits.PoolUnits * s.config.Machine.GetBufferUnit(view.Parameters.MaxBlockBytes)
			s.puller.enterHeight(s.getNow())
			s.stall.enterHeight(s.getNow(), view)
			s.enterPosition()
		}
	})
}

// SetRound enters round of the current height, if that is above the current round.
func (s *Service) SetRound(round types.Round) {
	s.config.Loop.Post(func() {
		if s.view != nil && round > s.round {
			s.round = round
			s.enterPosition()
		}
	})
}

// HandleCommit takes the bundles of block out of the pool. It precedes the SetView of the next height.
func (s *Service) HandleCommit(block *types.Block) {
	s.config.Loop.Post(func() {
		var audited []*poolEntry
		for _, slice := range block.Slices {
			audited = s.commitSlice(slice, audited)
		}
		s.auditParents(audited)
		s.flushOutboxes()
	})
}

// commitSlice appends the entries of slice to audited, if this node has rebuilt it from them.
func (s *Service) commitSlice(slice *types.Slice, audited []*poolEntry) []*poolEntry {
	var keys []Key
	if part := s.parts[slice.Hash]; part != nil && part.data != nil && part.keys != nil {
		keys = part.keys
		for _, key := range keys {
			if held := s.pool.entries[key]; held != nil {
				audited = append(audited, held)
			}
		}
	} else {
		bundles := addKeys(types.ListEncodedBundles(slice.Bundles))
		if part != nil && part.isReceivedWhole {
			s.relaySliceBundles(s.poolSliceBundles(bundles))
		}
		for _, bundle := range bundles {
			keys = append(keys, bundle.Key)
		}
	}
	s.pool.retireEntries(keys, s.positionCount)
	s.listener.HandleCommittedKeys(keys)
	return audited
}

// HandleMessage receives a message of the transport.Broadcast channel. It ignores those of another release.
func (s *Service) HandleMessage(peer transport.PeerID, payload []byte) {
	if len(payload) > 0 && payload[0] == messageVersion && !s.inbox.Push(peer, payload) {
		s.counters.droppedMessages.Add(1)
	}
}

func (s *Service) processMessage(peer transport.PeerID, payload []byte) {
	if s.getNow() < s.mutedUntil[peer] {
		return
	}
	decoded, err := decodeMessage(payload)
	if err == nil {
		err = s.handleRecords(peer, decoded)
	}
	s.muteOnError(peer, err)
	s.flushOutboxes()
}

func (s *Service) handleRecords(peer transport.PeerID, received *message) (err error) {
	if s.view != nil {
		if received.tree != noTree {
			s.recordTreeMessage(peer, received)
		}
		s.handleBundles(peer, received.tree, received.bundles, true)
		s.handleBundles(peer, received.tree, received.unverifiedBundles, false)
		s.serveBundles(peer, received.requestedKeys)
		s.handleOffer(peer, received.offeredKeys)
		for _, request := range received.partRequests {
			s.servePart(peer, request)
		}
		for _, response := range received.partResponses {
			err = s.handlePartResponse(peer, response)
		}
	}
	for _, encoded := range received.signedParts {
		if partErr := s.handleSignedPart(peer, received.tree, encoded); partErr != nil {
			return errors.Join(err, partErr)
		}
	}
	return err
}

func (s *Service) muteOnError(peer transport.PeerID, err error) {
	if err != nil {
		s.mutedUntil[peer] = s.getNow() + mutePeriod
		s.counters.invalidMessages.Add(1)
	}
}

// enterPosition discards what the new height or round makes obsolete, and replays the buffered parts.
func (s *Service) enterPosition() {
	s.proposer = s.getProposer(s.round)
	s.positionCount++
	s.discardObsoleteParts()
	maps.DeleteFunc(s.mutedUntil, func(_ transport.PeerID, endTime time.Duration) bool { return s.getNow() >= endTime })
	s.pool.expireEntries(s.getNow(), s.getHeight(), s.positionCount)
	for peer := range s.server.queuedAnswers {
		s.forgetSentAnswers(peer)
	}
	s.server.servedBytes, s.puller.admittedBytes, s.puller.rebuiltBytes = nil, 0, map[transport.PeerID]int{}
	s.offers.enterPosition(s.positionCount)
	s.lateBytes.Store(0)
	for _, buffered := range s.future.takeAll() {
		s.muteOnError(buffered.peer, s.handleSignedPart(buffered.peer, buffered.tree, buffered.encoded))
	}
	s.flushOutboxes()
}

// getHeight returns 0 before the first view.
func (s *Service) getHeight() types.Height {
	if s.view == nil {
		return 0
	}
	return s.view.GetHeight()
}

func (s *Service) getNow() time.Duration { return s.config.Loop.GetMonotonicTime() }

func (s *Service) getProposer(round types.Round) transport.PeerID {
	return s.view.Validators.GetValidator(s.view.GetProposer(round)).NodeKey
}

func (s *Service) sendMessage(content *message, peers ...transport.PeerID) {
	if len(peers) == 0 {
		return
	}
	payload := content.encode()
	for _, peer := range peers {
		s.config.Network.Send(peer, transport.Broadcast, payload)
	}
}
