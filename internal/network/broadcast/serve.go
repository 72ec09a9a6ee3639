package broadcast

import (
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/ratelimit"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
)

const (
	// In each round a peer is served ownShareBytes, and more only from a budget that all peers share. It covers the
	// repairs after a few failed relays at the highest rate, and leaves most of a 1 Gbit/s uplink.
	ownShareBytes        = 256 << 10
	sharedBytesPerSecond = 48 << 20
	sharedBurst          = time.Second
	// maxWaiters bounds the peers that are sent a bundle when it arrives.
	maxWaiters = 32
	// maxQueuedAnswers bounds the answers that are remembered for one peer.
	maxQueuedAnswers = 4096
)

// server is the accounting of the answers to pulls.
type server struct {
	servedBytes  map[transport.PeerID]int
	sharedBudget ratelimit.Bucket
	// queuedAnswers holds what each peer was sent since its send queue was last seen empty.
	queuedAnswers map[transport.PeerID]map[Key]bool
}

// admitAnswer reports whether peer may be sent the bundle or part with key, which has byteCount bytes. A request is repeated
// after a short delay, so on a slow link the first answer may still be in the queue, which copies would fill without end.
func (s *Service) admitAnswer(peer transport.PeerID, key Key, byteCount int) bool {
	queued := s.server.queuedAnswers[peer]
	if queued[key] || !s.chargeAnswer(peer, byteCount) {
		return false
	}
	if s.server.queuedAnswers == nil {
		s.server.queuedAnswers = map[transport.PeerID]map[Key]bool{}
	}
	if queued == nil {
		queued = map[Key]bool{}
		s.server.queuedAnswers[peer] = queued
	}
	if len(queued) < maxQueuedAnswers {
		queued[key] = true
	}
	return true
}

// forgetSentAnswers must precede the answers to a request of peer.
func (s *Service) forgetSentAnswers(peer transport.PeerID) {
	if transport.GetQueueTime(s.config.Network, peer, transport.Broadcast) == 0 {
		delete(s.server.queuedAnswers, peer)
	}
}

// chargeAnswer reports whether peer may be sent byteCount more bytes. The more it has had in this round, the fuller the
// shared budget must be, so peers that ask without need use it up only for themselves.
func (s *Service) chargeAnswer(peer transport.PeerID, byteCount int) bool {
	servedBytes := s.server.servedBytes[peer]
	if servedBytes >= ownShareBytes {
		burst := sharedBurst - ratelimit.GetCost(servedBytes, sharedBytesPerSecond)
		if burst < 0 || !s.server.sharedBudget.TrySpend(s.getNow(), ratelimit.GetCost(byteCount, sharedBytesPerSecond), burst) {
			s.counters.refusedAnswers.Add(1)
			return false
		}
	}
	if s.server.servedBytes == nil {
		s.server.servedBytes = map[transport.PeerID]int{}
	}
	s.server.servedBytes[peer] += byteCount
	return true
}

// serveBundles answers with the bundles that this node has, and later with those that it waits for itself.
func (s *Service) serveBundles(peer transport.PeerID, keys []Key) {
	if s.forgetSentAnswers(peer); s.isAnswerLate(peer) {
		return
	}
	var bundles []Bundle
	hasBudget := true
	for _, key := range keys {
		if held := s.pool.entries[key]; held != nil {
			if s.server.queuedAnswers[peer][key] {
				continue
			}
			held.copies.spendCopy(peer, s.getNow(), func() bool {
				if hasBudget = s.admitAnswer(peer, key, len(held.Bytes)); hasBudget {
					bundles = append(bundles, held.Bundle)
				}
				return hasBudget
			})
			if !hasBudget {
				break
			}
		} else if missing := s.puller.missingBundles[key]; missing != nil && len(missing.waiters) < maxWaiters && !slices.Contains(missing.waiters, peer) {
			missing.waiters = append(missing.waiters, peer)
		}
	}
	s.sendBundles(peer, bundles)
}

// servePart answers with the keys of a slice if this node can serve their bundles too.
func (s *Service) servePart(peer transport.PeerID, request partRequest) {
	part := s.parts[request.hash]
	if part == nil || part.data == nil {
		return
	}
	response, byteCount, copies := partResponse{hash: part.hash, body: body{data: part.data}}, len(part.data), &part.dataCopies
	if !request.needsData && part.keys != nil && !slices.ContainsFunc(part.keys, func(key Key) bool { return s.pool.entries[key] == nil }) {
		response.body, byteCount, copies = body{keys: part.keys}, len(part.keys)*len(Key{}), &part.keyCopies
	}
	// The bundles of a slice are probably in a congested queue already, and its data would double them.
	if response.keys == nil && part.keys != nil && transport.IsCongested(s.config.Network, peer, transport.Broadcast) {
		return
	}
	s.forgetSentAnswers(peer)
	copies.spendCopy(peer, s.getNow(), func() bool {
		// An answer with keys must not hold back a later one with the data.
		isAdmitted := response.keys != nil && s.chargeAnswer(peer, byteCount) ||
			response.keys == nil && s.admitAnswer(peer, Key(part.hash[:len(Key{})]), byteCount)
		if isAdmitted {
			s.sendMessage(&message{tree: noTree, partResponses: []partResponse{response}}, peer)
			s.counters.servedParts.Add(1)
		}
		return isAdmitted
	})
}
