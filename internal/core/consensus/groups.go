package consensus

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// A large set is divided into groups of consecutive validators. A vote goes to the aggregators of its group, and their
// sum to collectors from a fixed committee. Proposals and certificates return the same way, so every step uses the same few
// links. A lane is one aggregator of each group and a third of the committee: each lane carries a whole step by itself.
// Later retries and later rounds also use the direct paths, on which liveness rests. See journal/vote-groups.md.

const (
	// aggregatorCount is the number of members that get a vote first. A retry goes to retryAggregatorCount, which include them.
	aggregatorCount, retryAggregatorCount = 3, 5
	// aggregatorTerm is the time after which a group draws new aggregators. The groups do so at different heights.
	aggregatorTerm = 2 * time.Minute
	// The committee has committeeFactor times Timing.CollectorCount members.
	committeeFactor = 4
	// firstDirectRetry is the first retry of a vote that also goes to collectors outside its group.
	firstDirectRetry = 3
	// groupDelay is what the signature checks and the fan-out of the aggregators add to a round trip.
	groupDelay = 60 * time.Millisecond
	// peerWindowSize is the number of peers that one attempt to reach everyone goes to.
	peerWindowSize = 32
)

// groupRoles caches the roles of one height.
type groupRoles struct {
	committee []int
	// rankings holds the members of each group in the order in which they become aggregators.
	rankings map[schedule.Group][]int
}

func (e *environment) isGrouped() bool {
	return e.view.Validators.GetCount() > e.config.Timing.MaxUngroupedValidators
}

// isGroupsOnlyRound reports whether the current round's proposer has no direct exchange with every validator.
func (e *environment) isGroupsOnlyRound() bool { return e.isGrouped() && e.isFilteredRound() }

// isLockReporter reports whether the validator at index sends its lock to the round's proposer. A polka passes through the
// committee, so in a large set its locks usually suffice.
func (e *environment) isLockReporter(index int) bool {
	return !e.isGroupsOnlyRound() || e.isCommitteeMember(index)
}

// isGroupedSet reports whether votes of validators are summed. Those of an earlier set are not.
func (e *environment) isGroupedSet(validators *types.ValidatorSet) bool {
	return e.isGrouped() && validators.GetHash() == e.view.Validators.GetHash()
}

// addGroupDelay returns the time of a vote step whose validators are roundTrip apart.
func (e *environment) addGroupDelay(roundTrip time.Duration) time.Duration {
	if e.isGrouped() {
		return roundTrip + roundTrip/2 + groupDelay
	}
	return roundTrip
}

// rankMembers draws the available members of group by power, with one of each firm before the others.
func (e *environment) rankMembers(group schedule.Group) []int {
	if ranking, isCached := e.roles.rankings[group]; isCached {
		return ranking
	}
	validators := e.view.Validators
	termHeights := max(uint64(aggregatorTerm/e.view.Parameters.GetBlockInterval()), 1)
	term := (uint64(e.view.GetHeight()) + termHeights*uint64(group.First)/uint64(validators.GetCount())) / termHeights
	random, keys := rand.NewPCG(term, uint64(group.First)), map[int]uint64{}
	var members, ranking, others []int
	for index := group.First; index < group.End; index++ {
		if keys[index] = random.Uint64() / uint64(validators.GetValidator(index).Power); e.view.IsAvailable(index) {
			members = append(members, index)
		}
	}
	slices.SortStableFunc(members, func(left, right int) int { return cmp.Compare(keys[left], keys[right]) })
	for _, index := range members {
		if slices.ContainsFunc(ranking, func(ranked int) bool { return e.getFirm(ranked) == e.getFirm(index) }) {
			others = append(others, index)
		} else {
			ranking = append(ranking, index)
		}
	}
	ranking = append(ranking, others...)
	// The group of an absent or demoted firm still votes.
	for index := group.First; index < group.End; index++ {
		if !e.view.IsAvailable(index) && !e.view.Excluded.Contains(index) {
			ranking = append(ranking, index)
		}
	}
	if e.roles.rankings == nil {
		e.roles.rankings = map[schedule.Group][]int{}
	}
	e.roles.rankings[group] = ranking
	return ranking
}

// selectReachable returns the first count of indexes that this node has a link to.
func (e *environment) selectReachable(indexes []int, count int) (selected []int) {
	for _, index := range indexes {
		if len(selected) < count && e.isReachable(index) {
			selected = append(selected, index)
		}
	}
	return selected
}

// getOwnAggregators returns none in a follower, and in a set without groups.
func (e *environment) getOwnAggregators(count int) []int {
	if !e.isGrouped() || e.selfIndex < 0 {
		return nil
	}
	return e.selectReachable(e.rankMembers(schedule.GetGroup(e.view.Validators, e.selfIndex)), count)
}

func (e *environment) isAggregator() bool {
	return slices.Contains(e.getOwnAggregators(aggregatorCount), e.selfIndex)
}

// getCommittee returns a slice that the caller must not modify.
func (e *environment) getCommittee() []int {
	if e.roles.committee == nil {
		e.roles.committee = slices.Clip(e.view.GetCommittee(committeeFactor * e.config.Timing.CollectorCount))
	}
	return e.roles.committee
}

func (e *environment) isCommitteeMember(index int) bool {
	return e.isGrouped() && slices.Contains(e.getCommittee(), index)
}

// getCommitteeCollectors returns the members of the committee that collect at position. They take turns, so that faulty ones
// delay only some heights.
func (e *environment) getCommitteeCollectors(position Position) []int {
	committee, count := e.getCommittee(), e.config.Timing.CollectorCount
	first := (uint64(position.Height) + uint64(position.Round)*uint64(count)) % uint64(len(committee))
	return e.selectReachable(slices.Concat(committee[first:], committee[:first]), count)
}

// relayToGroups passes on a verified message that is new to this node. A member of the committee sends it to the aggregators
// of its lane, and as the message's origin also to the other members. Another origin sends it to all aggregators. Both send it
// to the validators that are about to join. An aggregator sends it to its group.
func (e *environment) relayToGroups(message Message, isOrigin bool) {
	if !e.isGrouped() {
		return
	}
	var recipients []int
	var joiners []transport.PeerID
	if offset := slices.Index(e.getCommittee(), e.selfIndex); offset >= 0 || isOrigin {
		if recipients, joiners = e.listAggregators(offset), e.peersByPower[e.view.Validators.GetCount():]; offset >= 0 && isOrigin {
			recipients = appendMissing(recipients, e.getCommittee()...)
		}
	}
	if e.isAggregator() {
		recipients = appendMissing(recipients, e.listOwnGroup()...)
	}
	e.sendToPeers(append(e.getPeersOf(recipients), joiners...), message)
}

// listAggregators returns those of every group that are in the lane of the committee's member at offset, or all if offset is negative.
func (e *environment) listAggregators(offset int) (indexes []int) {
	validators := e.view.Validators
	for first := 0; first < validators.GetCount(); first = schedule.GetGroup(validators, first).End {
		aggregators := e.selectReachable(e.rankMembers(schedule.GetGroup(validators, first)), aggregatorCount)
		if offset < 0 {
			indexes = append(indexes, aggregators...)
		} else if len(aggregators) > 0 {
			indexes = append(indexes, aggregators[offset%len(aggregators)])
		}
	}
	return indexes
}

func (e *environment) listOwnGroup() (indexes []int) {
	group := schedule.GetGroup(e.view.Validators, e.selfIndex)
	for index := group.First; index < group.End; index++ {
		indexes = append(indexes, index)
	}
	return indexes
}

// publishMessage sends a proposal or a certificate to everyone: in a large set through the committee, and after the
// filtered rounds also directly.
func (e *environment) publishMessage(message Message) {
	if !e.isGrouped() {
		e.sendToAll(message)
		return
	}
	if e.sendToIndexes(e.getCommittee(), message); !e.isGroupsOnlyRound() {
		e.sendToPeers(slices.DeleteFunc(e.getAllPeers(), func(peer transport.PeerID) bool {
			index, isValidator := e.view.Validators.FindNodeKey(peer)
			return isValidator && e.isCommitteeMember(index)
		}), message)
	}
}

// selectPeerWindow returns peers, or in a large set the part of them that attempt goes to. Nodes start at different peers.
func (e *environment) selectPeerWindow(peers []transport.PeerID, attempt int) []transport.PeerID {
	if !e.isGrouped() || len(peers) <= peerWindowSize {
		return peers
	}
	first := (max(e.selfIndex, 0) + attempt*peerWindowSize) % len(peers)
	return slices.Concat(peers[first:], peers[:first])[:peerWindowSize]
}

// relayProposal passes on the current round's proposal.
func (e *environment) relayProposal() {
	relayed := *e.round.proposal
	relayed.IsRelayed = true
	e.relayToGroups(&relayed, false)
}

// isUsableRelay reports whether a relayed proposal may become the round's. Its signature does not cover the polka, so one
// that a relay may have removed or replaced with an older one is left to another copy.
func (r *roundRules) isUsableRelay(message *ProposalMessage) bool {
	if !message.IsRelayed || !r.isGrouped() {
		return false
	}
	payload := &message.Manifest.Header.Payload
	if message.Polka == nil {
		return int(payload.Proposer) == r.round.proposer
	}
	return r.isAllowedByLock(payload.GetHash(), message.Polka)
}
