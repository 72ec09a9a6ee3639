package references

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/fairshare"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// Config configures a Service.
type Config struct {
	Local   Local
	Network transport.Network
	// NodeKey signs attestations.
	NodeKey *crypto.Ed25519PrivateKey
	// WaitForHeight is history.History.WaitForHeight.
	WaitForHeight func(context.Context, types.Height) error
	// TrySpendRepair, if set, reports whether the node's repair budget pays for a spare request of byteCount.
	TrySpendRepair func(byteCount int) bool
	// AreLinksSlow, if set, is broadcast.Service.AreLinksSlow.
	AreLinksSlow func() bool
}

// Service asks peers about references and answers them, on transport.References. Every peer is a validator or
// a follower, which may read every block, so an answer tells it nothing new. Requests go only to validators.
type Service struct {
	config           Config
	self             transport.PeerID
	startTime        time.Time
	getFollowerGroup func(transport.PeerID) string
	// lifetime ends the workers.
	lifetime    context.Context
	stopWorkers context.CancelFunc
	workers     sync.WaitGroup
	lookupSlots *fairshare.Arbiter

	mutex sync.Mutex
	// The id of a lookup is firstID plus its nanoseconds since startTime, so that the response to a closed one shows its delay.
	firstID, lastID uint64
	// lookups holds this node's open requests by id, and queues the requests of each requester.
	lookups map[uint64]*lookup
	queues  map[requester]map[queueKey]*peerQueue
	// askTimes has, for each peer that has not responded in time since, when the first request to it has left at the latest.
	askTimes map[transport.PeerID]time.Time
	// responseTimes has when each validator last responded after it was asked.
	responseTimes map[transport.PeerID]time.Time
}

// NewService returns a service, which the caller must close before the index.
func NewService(config Config) *Service {
	s := &Service{
		config: config, self: config.NodeKey.GetPublicKey(), startTime: time.Now(), lookupSlots: newLookupSlots(),
		getFollowerGroup: config.Local.State.GetFollowerGroup,
		// A random first id keeps a late answer from matching a request that was made after a restart.
		firstID: rand.Uint64() >> 1, lookups: map[uint64]*lookup{}, queues: map[requester]map[queueKey]*peerQueue{},
		askTimes: map[transport.PeerID]time.Time{}, responseTimes: map[transport.PeerID]time.Time{},
	}
	s.lifetime, s.stopWorkers = context.WithCancel(context.Background())
	return s
}

// Close stops answering.
func (s *Service) Close() {
	s.mutex.Lock()
	s.stopWorkers()
	s.mutex.Unlock()
	s.workers.Wait()
}

// sendMessage also reaches this node, which can be one of the witnesses that it needs. The caller must not hold the mutex.
func (s *Service) sendMessage(peer transport.PeerID, payload []byte) {
	if peer == s.self {
		s.HandleMessage(peer, payload)
	} else {
		s.config.Network.Send(peer, transport.References, payload)
	}
}

// HandleMessage is the transport.Handler of transport.References.
func (s *Service) HandleMessage(peer transport.PeerID, payload []byte) {
	if len(payload) < headerSize || payload[0] != messageVersion {
		return
	}
	kind, id, body := messageKind(payload[1]), binary.BigEndian.Uint64(payload[2:]), payload[headerSize:]
	if kind == requestKind || kind == attestationRequestKind {
		if !s.enqueueRequest(queuedRequest{peer: peer, sender: s.getRequester(peer), kind: kind, id: id, body: body, deadline: time.Now().Add(requestTimeout)}) {
			s.sendMessage(peer, encodeHeader(declineKind, id))
		}
		return
	}
	peerDelay := s.getHedgeDelay(peer)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	open := s.lookups[id]
	_, isAsked := s.askTimes[peer]
	_, hasResponded := s.responseTimes[peer]
	// A validator that lags responds to every request, but only after others have replaced it.
	if open == nil && id >= s.firstID && time.Since(s.startTime)-time.Duration(id-s.firstID) > peerDelay {
		if isAsked || hasResponded {
			s.askTimes[peer] = time.Now().Add(-peerDelay)
		}
	} else if isAsked {
		delete(s.askTimes, peer)
		s.responseTimes[peer] = time.Now()
	}
	if open != nil {
		if firm, isAsked := open.unansweredPeers[peer]; isAsked {
			delete(open.unansweredPeers, peer)
			open.responses <- response{peer: peer, firm: firm, isAnswer: kind == answerKind, body: body}
		}
	}
}
