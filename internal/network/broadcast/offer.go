package broadcast

import (
	"bytes"
	"maps"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/limits"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
)

// maxPeerOfferKeys bounds what one peer may offer in a round. This node may lag it by several heights.
const maxPeerOfferKeys = 4 * limits.MaxOfferedBundles

// offerState is the receiving side of offers.
type offerState struct {
	keyCounts map[transport.PeerID]int
	// requests holds the position count at which each missing bundle was requested from a peer that offered it.
	requests map[peerKey]int
}

type peerKey struct {
	peer transport.PeerID
	key  Key
}

func (o *offerState) enterPosition(positionCount int) {
	o.keyCounts = map[transport.PeerID]int{}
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
	var pooled []Bundle
	var missing []Key
	for _, key := range keys {
		if held := s.pool.entries[key]; held == nil {
			s.offers.requests[peerKey{peer, key}], missing = s.positionCount, append(missing, key)
		} else {
			pooled = append(pooled, held.Bundle)
		}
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
