package evidencenet

import (
	"maps"
	"sync"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/ratelimit"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/evidence"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// intakeDelay lets the votes of one step wake the loop once.
	intakeDelay = 20 * time.Millisecond
	// maxVerifiedIntake bounds the verified observations that wait for the loop.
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
	mutex            sync.Mutex
	observations     []*evidence.Observation
	verifiedCount    int
	unverifiedCounts map[transport.PeerID]int
	byteBudgets      map[transport.PeerID]*ratelimit.Bucket
}

// Observe compares a proposal, vote or certificate with the statements that the node has seen. The
// bitmap of statement indexes the validator set of its height, and nobody may modify it afterwards.
// Unless isVerified is set, the signature is checked when it matters, at peer's expense.
func (s *Service) Observe(peer transport.PeerID, statement types.SignedStatement, isVerified bool) {
	if statement.Type == types.Timeout {
		return
	}
	isAccepted, isFirst := s.intake.addObservation(&evidence.Observation{
		EvidenceStatement: types.EvidenceStatement{SignedStatement: statement},
		Source:            peer, IsVerified: isVerified,
	})
	if !isAccepted {
		s.metrics.droppedStatements.Inc()
	} else if isFirst {
		s.config.Loop.PostAfter(intakeDelay, s.runScheduler)
	}
}

func (i *intake) addObservation(observation *evidence.Observation) (isAccepted, isFirst bool) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	switch {
	case observation.IsVerified && i.verifiedCount < maxVerifiedIntake:
		i.verifiedCount++
	case !observation.IsVerified && i.unverifiedCounts[observation.Source] < peerLimits.queueLength:
		if i.unverifiedCounts == nil {
			i.unverifiedCounts = map[transport.PeerID]int{}
		}
		i.unverifiedCounts[observation.Source]++
	default:
		return false, false
	}
	i.observations = append(i.observations, observation)
	return true, len(i.observations) == 1
}

func (i *intake) takeObservations() []*evidence.Observation {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	observations := i.observations
	i.observations, i.verifiedCount = nil, 0
	clear(i.unverifiedCounts)
	return observations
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
