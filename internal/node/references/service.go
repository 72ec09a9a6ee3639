package references

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// Config configures a Service.
type Config struct {
	Local   Local
	Network transport.Network
	// WaitForHeight is history.History.WaitForHeight.
	WaitForHeight func(context.Context, types.Height) error
}

// Service asks peers about references and answers them, on transport.References. Every peer is a validator or
// a follower, which may read every block, so an answer tells it nothing new. Requests go only to validators.
type Service struct {
	config    Config
	startTime time.Time
	// lifetime ends the workers.
	lifetime    context.Context
	stopWorkers context.CancelFunc
	workers     sync.WaitGroup
	lookupSlots *semaphore.Weighted

	mutex  sync.Mutex
	nextID uint64
	// lookups holds this node's open requests by id, and queues the requests of each peer by the firm that they concern.
	lookups map[uint64]*lookup
	queues  map[transport.PeerID]map[types.FirmID]*peerQueue
}

// NewService returns a service, which the caller must close before the index.
func NewService(config Config) *Service {
	s := &Service{
		config: config, startTime: time.Now(), lookupSlots: semaphore.NewWeighted(maxPeerLookups),
		// A random first id keeps a late answer from matching a request that was made after a restart.
		nextID: rand.Uint64(), lookups: map[uint64]*lookup{}, queues: map[transport.PeerID]map[types.FirmID]*peerQueue{},
	}
	s.lifetime, s.stopWorkers = context.WithCancel(context.Background())
	return s
}

// Close stops answering. HandleMessage must not be called afterwards.
func (s *Service) Close() {
	s.stopWorkers()
	s.workers.Wait()
}

// HandleMessage is the transport.Handler of transport.References.
func (s *Service) HandleMessage(peer transport.PeerID, payload []byte) {
	if len(payload) < headerSize || payload[0] != messageVersion {
		return
	}
	kind, id, body := messageKind(payload[1]), binary.BigEndian.Uint64(payload[2:]), payload[headerSize:]
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if kind == requestKind {
		s.enqueueRequest(peer, id, body)
	} else if open := s.lookups[id]; open != nil {
		if firm, isAsked := open.unansweredPeers[peer]; isAsked {
			delete(open.unansweredPeers, peer)
			open.responses <- response{firm: firm, isAnswer: kind == answerKind, body: body}
		}
	}
}
