package broadcast

import (
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
)

const (
	// maxOfferKeys bounds one record, and maxPeerOfferKeys what one peer may offer in a round.
	maxOfferKeys     = 4096
	maxPeerOfferKeys = 8 * maxOfferKeys
	// offerAnswerSlack is how much longer than a round trip a proposer waits for an offered batch.
	offerAnswerSlack = 60 * time.Millisecond
)

// VisitUnordered passes to visit, on the loop, the pooled batches that arrived by arrivalTime or were offered, and that no
// slice of this round holds, in one call for each source.
func (s *Service) VisitUnordered(arrivalTime time.Duration, visit func(source transport.PeerID, batches []Batch)) {
	s.config.Loop.Post(func() {
		s.pool.visitBySource(func(held *poolEntry) bool {
			return (held.isOffered || held.arrivalTime <= arrivalTime) && held.streamedAt != s.positionCount
		}, visit)
	})
}

// Offer tells proposer of pooled batches that its block must include. It requests those that it lacks.
func (s *Service) Offer(proposer transport.PeerID, keys []Key) {
	s.config.Loop.Post(func() {
		for chunk := range slices.Chunk(keys, maxOfferKeys) {
			s.sendMessage(&message{tree: noTree, offeredKeys: chunk}, proposer)
		}
	})
}

// GetProposerPullBytes returns how much the proposer has pulled from this node in this round. It does not use the loop.
func (s *Service) GetProposerPullBytes() int { return int(s.proposerPullBytes.Load()) }

// GetOfferDeadline returns the monotonic time by which the offered batches that this node has requested are due. It does not use the loop.
func (s *Service) GetOfferDeadline() time.Duration { return time.Duration(s.offerDeadline.Load()) }

// handleOffer asks every peer that offers a missing batch, because any of them may be faulty. A node that is not about to
// propose does so for validators: the offer is an announcement, or this node lags and is the proposer of a later height.
func (s *Service) handleOffer(peer transport.PeerID, keys []Key) {
	if len(keys) == 0 || s.offeredKeyCounts[peer] >= maxPeerOfferKeys {
		return
	}
	if _, isValidator := s.view.Validators.FindNodeKey(peer); !isValidator && !s.isAboutToPropose {
		return
	}
	s.offeredKeyCounts[peer] += len(keys)
	var pooled []Batch
	var missing []Key
	for _, key := range keys {
		if held := s.pool.entries[key]; held == nil {
			missing = append(missing, key)
		} else if held.retiredUntil == 0 {
			held.isOffered, pooled = true, append(pooled, held.Batch)
		}
	}
	// The mempool may have dropped them with the invalid batches of the same relay.
	s.reportBatches(peer, pooled)
	if len(missing) > 0 {
		roundTrip, _ := s.config.Network.GetRoundTrip(peer)
		s.offerDeadline.Store(int64(max(s.GetOfferDeadline(), s.getNow()+roundTrip+offerAnswerSlack)))
		s.sendRequest(peer, &message{requestedKeys: missing})
	}
}
