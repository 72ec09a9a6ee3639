package references

import (
	"context"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/ratelimit"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/wait"
)

const (
	// maxPeerLookups leaves half of the index's lookup slots to clients. Peers wait for a slot in turn.
	maxPeerLookups = 2
	// A peer may have maxQueuedBytes waiting. Each request also counts requestOverheadBytes.
	maxQueuedBytes       = 1 << 20
	requestOverheadBytes = 256
	// A peer is served queriesPerSecond, after a burst of queryBurst. Each request also counts requestOverheadQueries.
	queriesPerSecond       = 50_000
	queryBurst             = time.Second
	requestOverheadQueries = 4
	// requestTimeout bounds the time from the arrival of a request to its answer.
	requestTimeout = 2 * time.Second
)

type queuedRequest struct {
	id       uint64
	body     []byte
	deadline time.Time
}

// peerQueue has a worker exactly while queuedBytes, which includes the request being served, is positive.
type peerQueue struct {
	requests    []queuedRequest
	queuedBytes int
	// budget belongs to the worker.
	budget ratelimit.Bucket
}

// enqueueRequest requires the mutex.
func (s *Service) enqueueRequest(peer transport.PeerID, id uint64, body []byte) {
	queue := s.queues[peer]
	if queue == nil {
		queue = new(peerQueue)
		s.queues[peer] = queue
	}
	if queue.queuedBytes+len(body)+requestOverheadBytes > maxQueuedBytes {
		s.config.Network.Send(peer, transport.References, encodeHeader(declineKind, id))
		return
	}
	if queue.queuedBytes == 0 {
		s.workers.Go(func() { s.serveQueue(peer, queue) })
	}
	queue.requests = append(queue.requests, queuedRequest{id, body, time.Now().Add(requestTimeout)})
	queue.queuedBytes += len(body) + requestOverheadBytes
}

func (s *Service) serveQueue(peer transport.PeerID, queue *peerQueue) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(queue.requests) > 0 {
		next := queue.requests[0]
		s.mutex.Unlock()
		s.config.Network.Send(peer, transport.References, s.buildResponse(next, &queue.budget))
		s.mutex.Lock()
		queue.requests[0] = queuedRequest{}
		queue.requests, queue.queuedBytes = queue.requests[1:], queue.queuedBytes-len(next.body)-requestOverheadBytes
	}
}

func (s *Service) buildResponse(queued queuedRequest, budget *ratelimit.Bucket) []byte {
	ctx, cancel := context.WithDeadline(s.lifetime, queued.deadline)
	defer cancel()
	decline := encodeHeader(declineKind, queued.id)
	received, err := codec.Decode(queued.body, readRequest)
	if err != nil || !s.config.Local.IndexesFirm(received.firm) || s.config.WaitForHeight(ctx, received.height) != nil {
		return decline
	}
	if delay := budget.GetDelay(time.Since(s.startTime), queryBurst); delay > 0 && wait.ForDelay(ctx, delay) != nil {
		return decline
	}
	if s.lookupSlots.Acquire(ctx, 1) != nil {
		return decline
	}
	defer s.lookupSlots.Release(1)
	budget.Spend(time.Since(s.startTime), ratelimit.GetCost(len(received.queries)+requestOverheadQueries, queriesPerSecond))
	uses, isComplete := s.config.Local.FindUses(ctx, received.firm, received.queries, received.height)
	if !isComplete {
		return decline
	}
	return received.appendAnswer(encodeHeader(answerKind, queued.id), uses)
}
