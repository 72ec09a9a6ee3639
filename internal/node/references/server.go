package references

import (
	"context"
	"encoding/binary"
	"sync"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/ratelimit"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/wait"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// A validator or a follower group may have maxQueuedBytes waiting for one firm, and twice that for all. Each request also counts requestOverheadBytes.
	maxQueuedBytes       = 1 << 20
	requestOverheadBytes = 256
	// A requester is served queriesPerSecond, divided between its queues that wait, after a burst of queryBurst for each.
	// Each request also counts requestOverheadQueries, and each signature one query.
	queriesPerSecond       = 50_000
	queryBurst             = time.Second
	requestOverheadQueries = 4
	// requestTimeout bounds the time from the arrival of a request to its answer.
	requestTimeout = 2 * time.Second
)

type queuedRequest struct {
	peer     transport.PeerID
	sender   requester
	kind     messageKind
	id       uint64
	body     []byte
	deadline time.Time
	// otherShareCount further shares of the sender's rate are in use when the request is served.
	otherShareCount int
}

func (r *queuedRequest) getCost(queryCount int) time.Duration {
	return ratelimit.GetCost(queryCount*(1+r.otherShareCount), queriesPerSecond)
}

// getValidator returns the peer if it is a validator, and the zero value for a follower.
func (r *queuedRequest) getValidator() transport.PeerID {
	if r.sender.firm == "" {
		return transport.PeerID{}
	}
	return r.peer
}

// queueKey separates the requests of one requester, so that a validator cannot block the others of its firm, nor a
// node's callers the lookups about another firm.
type queueKey struct {
	validator transport.PeerID
	firm      types.FirmID
}

// peerQueue has one requester's requests with one queueKey.
// It has a worker exactly while queuedBytes, which includes the request being served, is positive.
type peerQueue struct {
	requests    []queuedRequest
	queuedBytes int
	// budget belongs to the worker.
	budget ratelimit.Bucket
}

func (s *Service) enqueueRequest(received queuedRequest) (isQueued bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.lifetime.Err() != nil {
		return false
	}
	queue := s.findQueue(received.sender, received.getValidator(), received.body)
	peerBytes, _ := s.sumQueues(&received)
	cost := len(received.body) + requestOverheadBytes
	if queue == nil || queue.queuedBytes+cost > maxQueuedBytes || !ratelimit.FitsFairShare(cost, queue.queuedBytes, peerBytes, 2*maxQueuedBytes) {
		return false
	}
	if queue.queuedBytes == 0 {
		s.workers.Go(func() { s.serveQueue(queue) })
	}
	queue.requests = append(queue.requests, received)
	queue.queuedBytes += cost
	return true
}

// findQueue returns nil unless body starts with a firm that this node indexes. It requires the mutex.
func (s *Service) findQueue(sender requester, validator transport.PeerID, body []byte) *peerQueue {
	if len(body) < 2 {
		return nil
	}
	firm := types.FirmID(binary.BigEndian.Uint16(body))
	if int(firm) >= len(s.config.Local.State.GetFirms()) || !s.config.Local.IndexesFirm(firm) {
		return nil
	}
	if s.queues[sender] == nil {
		s.queues[sender] = map[queueKey]*peerQueue{}
	}
	key := queueKey{validator, firm}
	if s.queues[sender][key] == nil {
		s.queues[sender][key] = new(peerQueue)
	}
	return s.queues[sender][key]
}

// sumQueues returns the bytes that wait in the queues of the sender of received, and into how many shares the requester's rate is
// divided for each of them: first between its validators that wait, then between the firms. It requires the mutex.
func (s *Service) sumQueues(received *queuedRequest) (queuedBytes, shareCount int) {
	firmCounts, validator := map[transport.PeerID]int{}, received.getValidator()
	for key, queue := range s.queues[received.sender] {
		if queue.queuedBytes > 0 {
			firmCounts[key.validator]++
		}
		if key.validator == validator {
			queuedBytes += queue.queuedBytes
		}
	}
	return queuedBytes, len(firmCounts) * firmCounts[validator]
}

func (s *Service) serveQueue(queue *peerQueue) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(queue.requests) > 0 {
		next := queue.requests[0]
		_, shareCount := s.sumQueues(&next)
		next.otherShareCount = shareCount - 1
		s.mutex.Unlock()
		s.sendMessage(next.peer, s.buildResponse(next, &queue.budget))
		s.mutex.Lock()
		queue.requests[0] = queuedRequest{}
		queue.requests, queue.queuedBytes = queue.requests[1:], queue.queuedBytes-len(next.body)-requestOverheadBytes
	}
}

// serverJob is a decoded request of either kind.
type serverJob struct {
	lookup         *request
	signatureCount int
	// appendAnswer takes the complete result of lookup.
	appendAnswer func(buffer []byte, uses []Use) []byte
}

func (s *Service) readJob(queued queuedRequest) (serverJob, error) {
	if queued.kind == attestationRequestKind {
		return s.readAttestationJob(queued.peer, queued.body)
	}
	received, err := codec.Decode(queued.body, readRequest)
	return serverJob{lookup: received, appendAnswer: received.appendAnswer}, err
}

func (s *Service) buildResponse(queued queuedRequest, budget *ratelimit.Bucket) []byte {
	ctx, cancel := context.WithDeadline(s.lifetime, queued.deadline)
	defer cancel()
	decline := encodeHeader(declineKind, queued.id)
	if delay := budget.GetDelay(time.Since(s.startTime), queryBurst); delay > 0 && wait.ForDelay(ctx, delay) != nil {
		return decline
	}
	job, err := s.readJob(queued)
	if err != nil {
		budget.Spend(time.Since(s.startTime), queued.getCost(maxRequestQueries))
		return decline
	}
	if s.config.WaitForHeight(ctx, job.lookup.height) != nil {
		return decline
	}
	queryCount := len(job.lookup.queries) + job.signatureCount + requestOverheadQueries
	turn, err := s.waitForLookupSlot(ctx, queued.sender, job.lookup.firm, queryCount)
	if err != nil {
		return decline
	}
	endTurn := sync.OnceFunc(func() { turn.End(0) })
	defer endTurn()
	local := s.config.Local
	local.WaitForArchive = func(_ context.Context, wait func()) { endTurn(); wait() }
	budget.Spend(time.Since(s.startTime), queued.getCost(queryCount))
	uses, isComplete := local.FindUses(ctx, job.lookup.firm, job.lookup.queries, job.lookup.height)
	if !isComplete {
		return decline
	}
	return job.appendAnswer(encodeHeader(answerKind, queued.id), uses)
}
