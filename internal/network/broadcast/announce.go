package broadcast

import (
	"cmp"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/ratelimit"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// A validator that lacks an announced batch pulls it from the entry node. The budgets keep a congested network, in which
// every batch is late, from filling that node's uplink. See journal/block-omits-timely-batch.md.
const (
	// An announced batch is charged one copy for each validator, against the budget of its Delivery.
	announcedBytesPerSecond = 32 << 20
	announcedBurst          = 250 * time.Millisecond
	// It is charged again, against one budget for all, once more validators have pulled it than can be faulty.
	pulledBytesPerSecond = 8 << 20
	pulledBurst          = time.Second
	// maxAnnouncedKeys, for each Delivery and round, leaves most of maxPeerOfferKeys to this node's offers as a voter.
	maxAnnouncedKeys = maxOfferKeys
)

// Delivery is what an entry node has seen of its batch. Faulty relays and proposers can show it to that node alone.
type Delivery int

// The values of Delivery. The later ones are ordinary, so each has a budget of its own.
const (
	// Undelivered batches have not come back down a tree.
	Undelivered Delivery = iota
	// Echoed batches have, and are in no slice.
	Echoed
	// Streamed batches have, and are in a slice.
	Streamed
	deliveryCount
)

// Announcement holds batches of an entry node, by Delivery.
type Announcement [deliveryCount][]Batch

type announcer struct {
	budgets      [deliveryCount]ratelimit.Bucket
	keyCounts    [deliveryCount]int
	pulledBudget ratelimit.Bucket
}

// Announce offers the other validators those batches that fit the budgets, so that no relay is needed.
func (s *Service) Announce(announcement Announcement) {
	s.config.Loop.Post(func() {
		if s.view == nil || s.announcer.pulledBudget.GetDelay(s.getNow(), pulledBurst) > 0 {
			return
		}
		var keys []Key
		isQuorumEnough := true
		for delivery, batches := range announcement {
			for _, batch := range batches {
				if s.admitAnnounced(Delivery(delivery), batch) {
					keys, isQuorumEnough = append(keys, batch.Key), isQuorumEnough && Delivery(delivery) == Streamed
				}
			}
		}
		if len(keys) > 0 {
			s.sendMessage(&message{tree: noTree, offeredKeys: keys}, s.listAnnouncementRecipients(isQuorumEnough)...)
		}
	})
}

// admitAnnounced charges batch and puts it into the pool, or returns false.
func (s *Service) admitAnnounced(delivery Delivery, batch Batch) bool {
	cost := ratelimit.GetCost(len(batch.Bytes)*s.view.Validators.GetCount(), announcedBytesPerSecond)
	if s.announcer.keyCounts[delivery] == maxAnnouncedKeys || cost > announcedBurst ||
		!s.announcer.budgets[delivery].TrySpend(s.getNow(), cost, announcedBurst-cost) {
		return false
	}
	s.announcer.keyCounts[delivery]++
	held := s.pool.entries[batch.Key]
	if held == nil {
		held = s.addBatch(s.self, batch)
	}
	if held != nil {
		held.isOffered, held.isAnnounced = true, true
	}
	return held != nil
}

// listAnnouncementRecipients returns the other validators, or the fewest that are a quorum with this node. The honest members
// of a quorum can keep a block from its polka, but only all honest validators can demote its proposer.
func (s *Service) listAnnouncementRecipients(isQuorumEnough bool) (peers []transport.PeerID) {
	validators := s.view.Validators
	var power types.Power
	var others []*types.Validator
	for index := range validators.GetCount() {
		if validator := validators.GetValidator(index); validator.NodeKey == s.self {
			power = validator.Power
		} else if s.isLinkTimely(validator.NodeKey) {
			others = append(others, validator)
		}
	}
	slices.SortStableFunc(others, func(left, right *types.Validator) int { return cmp.Compare(right.Power, left.Power) })
	for _, validator := range others {
		if isQuorumEnough && validators.IsQuorum(power) {
			break
		}
		peers, power = append(peers, validator.NodeKey), power+validator.Power
	}
	return peers
}

// isLinkTimely is false if the batch may still wait in the queue to peer, so that a pull would only add a copy.
func (s *Service) isLinkTimely(peer transport.PeerID) bool {
	network := s.config.Network
	return network.IsConnected(peer) && !transport.IsCongested(network, peer, transport.Mempool) && !transport.IsCongested(network, peer, transport.Broadcast)
}

// recordAnnouncedPull follows the first answer to peer with held.
func (s *Service) recordAnnouncedPull(peer transport.PeerID, held *poolEntry) {
	validators := s.view.Validators
	index, isValidator := validators.FindNodeKey(peer)
	if !held.isAnnounced || !isValidator {
		return
	}
	if held.pulledPower += validators.GetValidator(index).Power; 3*held.pulledPower >= validators.GetTotalPower() {
		held.isAnnounced = false
		s.announcer.pulledBudget.Spend(s.getNow(), ratelimit.GetCost(len(held.Bytes)*validators.GetCount(), pulledBytesPerSecond))
	}
}
