package consensus

import (
	"math"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// A large set is divided into groups of consecutive validators. A vote goes to the aggregators of its group, and their
// sum to collectors from a fixed committee. Proposals and certificates return the same way, so every step uses the same few
// links. Later retries and later rounds also use the direct paths, on which liveness rests. See journal/vote-groups.md.

const (
	// aggregatorCount is the number of members that get a vote first. A retry goes to retryAggregatorCount, which include them.
	aggregatorCount, retryAggregatorCount = 3, 5
	// The committee has committeeFactor times Timing.CollectorCount members.
	committeeFactor = 4
	// groupedTimeoutFactor lengthens the timeouts. Every step has more hops, and a lost round costs far more messages.
	groupedTimeoutFactor = 3
)

// validatorGroup is the validators with an index from first up to, but excluding, end.
type validatorGroup struct{ first, end int }

func (g validatorGroup) contains(index int) bool { return index >= g.first && index < g.end }

func (e *environment) isGrouped() bool {
	return e.view.Validators.GetCount() > e.config.Timing.MaxUngroupedValidators
}

// scaleForSet returns the timing of a set of validatorCount.
func (t Timing) scaleForSet(validatorCount int) Timing {
	if validatorCount > t.MaxUngroupedValidators {
		for _, timeout := range []*time.Duration{&t.ProposalTimeout, &t.DecisionTimeout, &t.RetryDelay, &t.LockWait} {
			*timeout *= groupedTimeoutFactor
		}
	}
	return t
}

// isGroupsOnlyRound reports whether the current round's proposer has no direct exchange with every validator.
func (e *environment) isGroupsOnlyRound() bool {
	return e.isGrouped() && e.round.number < schedule.FirstUnfilteredRound
}

func (e *environment) getGroup(index int) validatorGroup {
	validatorCount := e.view.Validators.GetCount()
	size := int(math.Ceil(math.Sqrt(float64(validatorCount))))
	return validatorGroup{index / size * size, min(index/size*size+size, validatorCount)}
}

// getAggregators returns up to count usable members at even distances from the first to the last. A firm's validators are
// usually consecutive, so each firm in a group has one of its own.
func (e *environment) getAggregators(group validatorGroup, count int) (aggregators []int) {
	size := group.end - group.first
	for slot := range count {
		for offset := range size {
			index := group.first + (slot*(size-1)/(count-1)+offset)%size
			if e.view.IsAvailable(index) && e.isReachable(index) && !slices.Contains(aggregators, index) {
				aggregators = append(aggregators, index)
				break
			}
		}
	}
	return aggregators
}

// getOwnAggregators returns none in a follower, and in a set without groups.
func (e *environment) getOwnAggregators(count int) []int {
	if !e.isGrouped() || e.selfIndex < 0 {
		return nil
	}
	return e.getAggregators(e.getGroup(e.selfIndex), count)
}

func (e *environment) isAggregator() bool {
	return slices.Contains(e.getOwnAggregators(aggregatorCount), e.selfIndex)
}

func (e *environment) getCommittee() []int {
	return e.view.GetCommittee(committeeFactor * e.config.Timing.CollectorCount)
}

// getCommitteeCollectors returns the members of the committee that collect round. They take turns, so that faulty ones
// delay only some heights.
func (e *environment) getCommitteeCollectors(round types.Round) []int {
	committee, count := e.getCommittee(), e.config.Timing.CollectorCount
	first := (uint64(e.view.GetHeight()) + uint64(round)*uint64(count)) % uint64(len(committee))
	usable := slices.DeleteFunc(slices.Concat(committee[first:], committee[:first]), func(index int) bool { return !e.isReachable(index) })
	return usable[:min(count, len(usable))]
}

// relayToGroups sends a verified message that is new to this node to its group if it is an aggregator. With isCollector it
// first sends it to all aggregators, and to the validators that are about to join.
func (e *environment) relayToGroups(message Message, isCollector bool) {
	var recipients []int
	validatorCount := e.view.Validators.GetCount()
	for first := 0; isCollector && first < validatorCount; first = e.getGroup(first).end {
		recipients = append(recipients, e.getAggregators(e.getGroup(first), aggregatorCount)...)
	}
	if group := e.getGroup(e.selfIndex); e.isAggregator() {
		for index := group.first; index < group.end; index++ {
			if !slices.Contains(recipients, index) {
				recipients = append(recipients, index)
			}
		}
	}
	peers := e.getPeersOf(recipients)
	if isCollector {
		peers = append(peers, e.peersByPower[validatorCount:]...)
	}
	e.sendToPeers(peers, message)
}

// relayCertificate passes on a certificate of the current height, or the parent's confirm certificate, whose round is 0.
func (e *environment) relayCertificate(certificate types.SignedStatement, isBuiltHere bool) {
	if e.isGrouped() {
		e.relayToGroups(&CertificateMessage{Certificate: certificate}, isBuiltHere || slices.Contains(e.getCommitteeCollectors(certificate.Round), e.selfIndex))
	}
}

// relayProposal passes on the current round's proposal. The whole committee does, because a round whose collectors all
// dropped it would count against its proposer.
func (e *environment) relayProposal() {
	if e.isGrouped() {
		relayed := *e.round.proposal
		relayed.IsForwarded, relayed.IsRelayed = false, true
		e.relayToGroups(&relayed, slices.Contains(e.getCommittee(), e.selfIndex))
	}
}

// isUsableRelay reports whether a relayed proposal may become the round's. Its signature does not cover the polka, so one
// that a relay may have removed or replaced with an older one is left to another copy.
func (e *environment) isUsableRelay(message *ProposalMessage) bool {
	if !message.IsRelayed || !e.isGrouped() {
		return false
	}
	payload := &message.Manifest.Header.Payload
	if message.Polka == nil {
		return int(payload.Proposer) == e.round.proposer
	}
	return e.isAllowedByLock(payload.GetHash(), message.Polka)
}
