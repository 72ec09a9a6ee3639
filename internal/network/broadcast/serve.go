package broadcast

import (
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/flowcontrol"
)

// maxWaiters bounds the peers that are sent a batch when it arrives.
const maxWaiters = 32

// chargeAnswer reports whether peer may be sent byteCount more bytes.
func (s *Service) chargeAnswer(peer transport.PeerID, byteCount int) bool {
	if !s.config.Shares.TryCharge(peer, flowcontrol.Answers, byteCount) {
		s.counters.refusedAnswers.Add(1)
		return false
	}
	if peer == s.proposer {
		s.proposerPullBytes.Add(int64(byteCount))
	}
	return true
}

// serveBatches answers with the batches that this node has, and later with those that it waits for itself.
func (s *Service) serveBatches(peer transport.PeerID, keys []Key) {
	var batches []Batch
	for _, key := range keys {
		if held := s.pool.entries[key]; held != nil {
			if !s.chargeAnswer(peer, len(held.Bytes)) {
				break
			}
			batches = append(batches, held.Batch)
		} else if missing := s.puller.missingBatches[key]; missing != nil && len(missing.waiters) < maxWaiters && !slices.Contains(missing.waiters, peer) {
			missing.waiters = append(missing.waiters, peer)
		}
	}
	s.sendBatches(peer, batches)
}

// servePart answers with the keys of a slice if this node can serve their batches too.
func (s *Service) servePart(peer transport.PeerID, request partRequest) {
	part := s.parts[request.hash]
	if part == nil || part.data == nil {
		return
	}
	response, byteCount := partResponse{hash: part.hash, body: body{data: part.data}}, len(part.data)
	if !request.needsData && part.keys != nil && !slices.ContainsFunc(part.keys, func(key Key) bool { return s.pool.entries[key] == nil }) {
		response.body, byteCount = body{keys: part.keys}, len(part.keys)*len(Key{})
	}
	if s.chargeAnswer(peer, byteCount) {
		s.sendMessage(&message{tree: noTree, partResponses: []partResponse{response}}, peer)
		s.counters.servedParts.Add(1)
	}
}
