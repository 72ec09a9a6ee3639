package broadcast

import (
	"bytes"
	"maps"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/limits"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
)

// maxPeerOfferKeys bounds what one peer may offer in a round. This node may lag it by several heights.
const maxPeerOfferKeys = 4 * limits.MaxOfferedBundles

// All validators offer the same bundles, and their answers would flood a busy proposer. They give it more time while they are busy
// too, so it waits for 1/repeatDelayDivisor of that time before it repeats a request.
const repeatDelayDivisor = 4

// offerState is the receiving side of offers.
type offerState struct {
	keyCounts map[transport.PeerID]int
	// requests holds the position count at which each missing bundle was requested from a peer that offered it.
	requests map[peerKey]int
	// isRequested holds the keys of this round's requests.
	isRequested map[Key]bool
}

type peerKey struct {
	peer transport.PeerID
	key  Key
}

func (o *offerState) enterPosition(positionCount int) {
	o.keyCounts, o.isRequested = map[transport.PeerID]int{}, map[Key]bool{}
	maps.DeleteFunc(o.requests, func(_ peerKey, requestCount int) bool { return requestCount+retiredPositionCount <= positionCount })
}

// OfferBundles tells proposers the keys of at most limits.MaxOfferedBundles bundles, and serves those on request.
func (s *Service) OfferBundles(proposers []transport.PeerID, bundles []Bundle) {
	s.config.Loop.Post(func() {
		offer := message{tree: noTree}
		for _, held := range s.poolSliceBundles(bundles) {
			offer.offeredKeys = append(offer.offeredKeys, held.Key)
			s.pool.retainEntry(held, s.positionCount)
		}
		s.sendMessage(&offer, proposers...)
	})
}

// handleOffer asks every validator that offers a missing bundle, because any of them may be faulty.
func (s *Service) handleOffer(peer transport.PeerID, keys []Key) {
	if len(keys) == 0 || s.offers.keyCounts[peer]+len(keys) > maxPeerOfferKeys {
		return
	}
	if _, isValidator := s.view.Validators.FindNodeKey(peer); !isValidator {
		return
	}
	s.offers.keyCounts[peer] += len(keys)
	s.takeOffer(peer, keys, min(s.listener.GetBusyTime(), limits.MaxBusyOfferLead)/repeatDelayDivisor)
}

// takeOffer waits for repeatDelay before it asks peer for a bundle that another validator was asked for.
func (s *Service) takeOffer(peer transport.PeerID, keys []Key, repeatDelay time.Duration) {
	var pooled []Bundle
	var missing, deferred []Key
	for _, key := range keys {
		if held := s.pool.entries[key]; held != nil {
			pooled = append(pooled, held.Bundle)
		} else if s.offers.isRequested[key] && repeatDelay > 0 {
			deferred = append(deferred, key)
		} else {
			s.offers.requests[peerKey{peer, key}], s.offers.isRequested[key], missing = s.positionCount, true, append(missing, key)
		}
	}
	if len(deferred) > 0 {
		s.config.Loop.PostAfter(repeatDelay, func() { s.takeOffer(peer, deferred, 0) })
	}
	if len(pooled) > 0 {
		s.listener.HandleOfferedBundles(peer, pooled)
	}
	if len(missing) > 0 {
		s.sendRequest(peer, &message{requestedKeys: missing})
	}
}

// deliverOfferedBundles reports those of bundles that peer has offered, whether or not the pool has space for them.
func (s *Service) deliverOfferedBundles(peer transport.PeerID, bundles []Bundle) {
	var offered []Bundle
	for _, bundle := range bundles {
		if _, isRequested := s.offers.requests[peerKey{peer, bundle.Key}]; isRequested {
			delete(s.offers.requests, peerKey{peer, bundle.Key})
			bundle.Bytes = bytes.Clone(bundle.Bytes)
			offered = append(offered, bundle)
		}
	}
	if len(offered) > 0 {
		s.listener.HandleOfferedBundles(peer, offered)
	}
}
