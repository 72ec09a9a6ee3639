package evidencenet

import (
	"maps"
	"sync"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/ratelimit"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/evidence"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// intakeDelay lets the votes of one step wake the loop once.
	intakeDelay = 20 * time.Millisecond
	// maxVerifiedIntake bounds the verified and reserved observations that wait for the loop.
	maxVerifiedIntake = 1 << 16
	// A peer's messages on the evidence channel, and the replies to them, share one budget. The burst
	// holds two full evidence sections of 200 validators.
	peerBytesPerSecond = 64 << 10
	peerByteBurst      = 2 << 20
	peerBurstTime      = peerByteBurst / peerBytesPerSecond * time.Second
	// identityCostBytes is what looking up one claimed identity takes from that budget.
	identityCostBytes = 16
	// muteDuration is how long a peer's evidence messages are dropped after an invalid one. An honest
	// peer sends only what it has verified, so it is never muted.
	muteDuration = 30 * time.Second
)

// intake is what other goroutines hand to the loop, with the limits that apply before they do.
type intake struct {
	mutex sync.Mutex
	// observations are verified or reserved. The others are in the queue of their peer.
	observations []*evidence.Observation
	queues       map[transport.PeerID]*observationQueue
	queueOrder   []*observationQueue
	reservations stepReservations
	byteBudgets  map[transport.PeerID]*ratelimit.Bucket
}

// Observe compares a proposal, vote or certificate with the statements that the node has seen. Nobody
// may modify it afterwards. validatorsHash is that of the set under which the caller has verified it. If
// that is zero, the signature is checked under the set of its height when it matters, at peer's expense.
// A proposal without signers is then taken as peer's own.
func (s *Service) Observe(peer transport.PeerID, statement types.SignedStatement, validatorsHash types.Hash) {
	if statement.Type == types.Timeout {
		return
	}
	observation := &evidence.Observation{
		EvidenceStatement: types.EvidenceStatement{SignedStatement: statement, ValidatorsHash: validatorsHash},
		Source:            peer, IsVerified: !validatorsHash.IsZero(),
	}
	if !observation.IsVerified {
		s.floods.addObservation(observation, s.config.Loop.GetMonotonicTime())
	}
	hasDropped, isFirst := s.intake.addObservation(observation)
	if hasDropped {
		s.metrics.droppedStatements.Inc()
	}
	if isFirst {
		s.config.Loop.PostAfter(intakeDelay, s.runScheduler)
	}
}

// addObservation reports whether observation or an earlier one was dropped, and whether the intake was empty.
func (i *intake) addObservation(observation *evidence.Observation) (hasDropped, isFirst bool) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	isFirst = len(i.observations)+len(i.queueOrder) == 0
	if !observation.IsVerified {
		if isRepeat := i.reservations.assignQueue(observation); isRepeat {
			return false, false
		}
	}
	if observation.IsVerified || observation.QueueID == reservedQueueID {
		if hasDropped = len(i.observations) >= maxVerifiedIntake; !hasDropped {
			i.observations = append(i.observations, observation)
		}
		return hasDropped, isFirst
	}
	queue := i.queues[observation.Source]
	if queue == nil {
		if queue = new(observationQueue); i.queues == nil {
			i.queues = map[transport.PeerID]*observationQueue{}
		}
		i.queues[observation.Source], i.queueOrder = queue, append(i.queueOrder, queue)
	}
	return queue.push(observation, peerLimits.queueLength) != nil, isFirst
}

func (i *intake) takeObservations() []*evidence.Observation {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	observations := i.observations
	for _, queue := range i.queueOrder {
		observations = append(observations, queue.observations...)
	}
	i.observations, i.queueOrder = nil, nil
	clear(i.queues)
	return observations
}

func (i *intake) reserveRound(view *schedule.View, round types.Round) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.reservations.enterRound(view, round)
}

// chargeBytes takes byteCount from peer's budget. It returns false, taking nothing, if the budget is used up.
func (i *intake) chargeBytes(peer transport.PeerID, now time.Duration, byteCount int) bool {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return i.getByteBudget(peer, now).TrySpend(now, ratelimit.GetCost(byteCount, peerBytesPerSecond), peerBurstTime)
}

// mutePeer puts peer's budget into debt for muteDuration.
func (i *intake) mutePeer(peer transport.PeerID, now time.Duration) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	budget := i.getByteBudget(peer, now)
	budget.Spend(now, peerBurstTime+muteDuration-budget.GetRefillTime(now))
}

func (i *intake) getByteBudget(peer transport.PeerID, now time.Duration) *ratelimit.Bucket {
	if i.byteBudgets[peer] == nil {
		if i.byteBudgets == nil {
			i.byteBudgets = map[transport.PeerID]*ratelimit.Bucket{}
		}
		if len(i.byteBudgets) >= 2*types.MaxValidators {
			maps.DeleteFunc(i.byteBudgets, func(_ transport.PeerID, bytes *ratelimit.Bucket) bool { return bytes.GetRefillTime(now) == 0 })
		}
		i.byteBudgets[peer] = new(ratelimit.Bucket)
	}
	return i.byteBudgets[peer]
}
