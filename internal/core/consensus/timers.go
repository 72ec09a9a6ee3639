package consensus

import (
	"cmp"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// maxProposerRoundTrip bounds the time that a proposer gains by being, or seeming, more distant than a quorum.
	maxProposerRoundTrip = 250 * time.Millisecond
	// pullRoundTrips is the longest pull from an honest proposer: the waits for two faulty parents, the keys, and their batches.
	// maxPullRoundTrips bounds what a faulty proposer gains by sending its batches slowly.
	pullRoundTrips, maxPullRoundTrips = 4, 6
	// timelyEighths is the part of Timing.ProposalTimeout, in eighths, within which a block is timely. The rest
	// lets a block that only some validators have reach the others. streamingEighths is added for a proposer that streams.
	timelyEighths, streamingEighths = 5, 2
	// A round is shortened once its round trip has fallen by more than minRoundTripDecrease, which jitter and a proposer's own
	// distance do not reach. roundTripCheckInterval separates the measurements.
	minRoundTripDecrease, roundTripCheckInterval = maxProposerRoundTrip, 250 * time.Millisecond
)

// roundTimer derives the times of the height and the round. Nothing that it computes carries safety.
type roundTimer struct {
	*environment

	// dueAt is when this height's block is due. Its proposer, which has another clock and saw the parent at another time, can
	// take it to be due up to dueTolerance later.
	dueAt, dueTolerance time.Duration
	pacer               pacer
	// loadDelay is the part of the parent's decision time that load explains. It lengthens the timers, because under load
	// validators finish a height further apart.
	loadDelay            time.Duration
	earlierDecisionTimes [2]time.Duration
	// saturatedUntil is the end of the saturationPeriod of the last scheduling delay.
	saturatedUntil  time.Duration
	quorumRoundTrip time.Duration
	lateness        lateness

	// The remaining fields are the round's. timelyUntil is when its block must be in hand.
	timelyUntil, roundTrip time.Duration
	checkTime              stopwatch
	// roundTripCheckAt is when roundTrip is measured again, or never. isShortened says that it has fallen during the round.
	roundTripCheckAt        time.Duration
	isShortened, isStreamed bool
}

// lateness counts the messages that show the timeouts of a height to be too short.
type lateness struct {
	// In lateRoundCount rounds above fastGrowthRounds, up to lastLateRound, latePower has exceeded a third of the power.
	lateRoundCount, lastLateRound types.Round
	// lateSenders, who hold latePower, have sent a message of an earlier round since lastLateRound.
	lateSenders types.Bitmap
	latePower   types.Power
}

// scheduleBlock derives the times of the new height from the state of the parent's.
func (t *roundTimer) scheduleBlock(isFirstHeight bool) {
	now, interval, parentDueAt := t.getNow(), t.view.Parameters.GetBlockInterval(), t.dueAt
	if !isFirstHeight {
		t.pacer.spendToken(now, t.measurePaceInterval(t.view))
	}
	t.quorumRoundTrip, t.lateness = t.measureQuorumRoundTrip(), lateness{}
	latestAt := max(now+t.getTimeUntilDue(), t.pacer.tokenAt)
	// After a parent from the future, a proposer that obtained it late would wait an interval longer than the others.
	if t.dueAt = latestAt; !isFirstHeight {
		earliestAt := now
		if t.height.seenAt != never {
			earliestAt = max(now, t.height.seenAt+interval)
		}
		t.dueAt = min(latestAt, max(earliestAt, t.pacer.tokenAt))
	}
	if t.loadDelay = 0; t.round.proposal != nil {
		t.recordDecisionTime(min(max(now-max(t.round.proposedAt, parentDueAt)-2*t.quorumRoundTrip, 0), t.config.Timing.DecisionTimeout))
		// A backdated parent must not shorten the next proposer's time.
		latestAt = max(latestAt, min(now, t.round.proposedAt)+interval)
	}
	// The proposer and the other voters can get their token later than this node, and measure a longer pace interval.
	t.dueTolerance = max(latestAt, t.pacer.getTrailingTokenTime(now)) - t.dueAt + max(maxGossipInterval-interval, 0)
}

// recordDecisionTime sets loadDelay. decisionTime runs from the parent's proposal, or its due time if that was later, to its commit, less the
// round trips of its two votes. A failed collector or a faulty proposer can slow one decision, so it counts only as far as this node
// was busy, or the two decisions before it were as slow.
func (t *roundTimer) recordDecisionTime(decisionTime time.Duration) {
	if t.loadDelay = decisionTime; !t.isSaturated() {
		t.loadDelay = min(decisionTime, max(t.checkTime.elapsed, slices.Min(t.earlierDecisionTimes[:])))
	}
	t.earlierDecisionTimes = [...]time.Duration{decisionTime, t.earlierDecisionTimes[0]}
}

// getTimeUntilDue paces blocks from the parent's time, and never waits more than one interval.
func (t *roundTimer) getTimeUntilDue() time.Duration {
	interval := int64(t.view.Parameters.BlockIntervalMs)
	remaining := int64(t.view.Context.ParentTime) + interval - int64(t.config.Clock.GetWallTime())
	return time.Duration(min(max(remaining, 0), interval)) * time.Millisecond
}

// startRoundTimers leaves the proposer its waits for locks and for a polka's block.
func (t *roundTimer) startRoundTimers() {
	if t.round.number > 0 { // Links may have come up or become slower during the height.
		t.quorumRoundTrip = t.measureQuorumRoundTrip()
	}
	t.roundTrip = t.includeProposerRoundTrip(t.quorumRoundTrip)
	t.timelyUntil = t.computeTimelyUntil()
	t.isStreamed, t.isShortened = false, false
	t.checkTime.startedAt, t.checkTime.elapsed = t.getNow(), 0
	t.scheduleRoundTripCheck()
}

// measureQuorumRoundTrip returns the shortest round trip within which a quorum lies, or else the longest of a live
// link. Faulty validators cannot raise it above an honest one's.
func (t *roundTimer) measureQuorumRoundTrip() (roundTrip time.Duration) {
	type link struct {
		roundTrip time.Duration
		power     types.Power
	}
	links := make([]link, 0, t.view.Validators.GetCount())
	for index, validator := range t.view.Validators.GetValidators() {
		if index == t.selfIndex {
			links = append(links, link{power: validator.Power})
		} else if measured, isLive := t.config.GetRoundTrip(validator.NodeKey); isLive {
			links = append(links, link{measured, validator.Power})
		}
	}
	slices.SortFunc(links, func(left, right link) int { return cmp.Compare(left.roundTrip, right.roundTrip) })
	var power types.Power
	for _, next := range links {
		if roundTrip, power = next.roundTrip, power+next.power; t.view.Validators.IsQuorum(power) {
			break
		}
	}
	return t.addGroupDelay(roundTrip)
}

// includeProposerRoundTrip returns the round trip on which the round's timers are based.
func (t *roundTimer) includeProposerRoundTrip(quorumRoundTrip time.Duration) time.Duration {
	proposerRoundTrip, _ := t.config.GetRoundTrip(t.getPeer(t.round.proposer))
	return max(quorumRoundTrip, min(proposerRoundTrip, maxProposerRoundTrip))
}

// computeTimelyUntil returns roundState.timelyUntil for a round that starts now.
func (t *roundTimer) computeTimelyUntil() time.Duration {
	return max(t.getNow(), t.dueAt+t.dueTolerance) + t.getProposalTimeout()*timelyEighths/8 + 3*t.getLockWait() + t.getNetworkDelay()
}

// getTimelyDeadline adds the time to pull the missing batches, and TCP's slow start for those that are arriving.
// A faulty entry node can show them to the
// proposer's site alone, which must not cost the proposer its round.
func (t *roundTimer) getTimelyDeadline() time.Duration {
	if t.round.proposal == nil {
		return t.timelyUntil + t.getCheckExtension()
	}
	return t.timelyUntil + t.getCheckExtension() + min(pullRoundTrips*t.roundTrip+transport.GetSlowStartTime(t.config.GetLateBytes(), t.roundTrip), maxPullRoundTrips*t.roundTrip)
}

// getLeaveDeadline returns until when the proposer can give up its round without a complaint. It can answer the entry into the round by then.
func (t *roundTimer) getLeaveDeadline() time.Duration {
	return max(t.dueAt+t.dueTolerance, t.round.enteredAt+t.getNetworkDelay()+t.config.Timing.ProposalTimeout/4)
}

// getNetworkDelay returns what distance and load add to one step of a round.
func (t *roundTimer) getNetworkDelay() time.Duration { return t.roundTrip + t.loadDelay/2 }

// getProposalTimeout returns Timing.ProposalTimeout for the current round.
func (t *roundTimer) getProposalTimeout() time.Duration {
	return t.scaleForRound(t.config.Timing.ProposalTimeout, max(t.round.number+1, schedule.FirstUnfilteredRound)-schedule.FirstUnfilteredRound)
}

func (t *roundTimer) getLockWait() time.Duration {
	if t.round.number == 0 {
		return 0
	}
	return t.scaleForRound(t.config.Timing.LockWait, 2*(t.round.number-1)) + t.roundTrip
}

// scaleForRound returns the value of a round-0 timeout in round.
func (t *roundTimer) scaleForRound(base time.Duration, round types.Round) time.Duration {
	fastRounds := min(round, fastGrowthRounds+t.lateness.lateRoundCount)
	return base + base/2*time.Duration(fastRounds) + base/512*time.Duration(round-fastRounds)
}

// recordLateMessage lets the timeouts grow fast for one more round once validators with over a third of the power have sent a
// proposal or a vote for a round which this node has left. They add up across rounds, because a proposal has one sender.
func (t *roundTimer) recordLateMessage(peer transport.PeerID, message Message) {
	if t.round.number <= max(fastGrowthRounds, t.lateness.lastLateRound) {
		return
	}
	var position Position
	if proposal, isProposal := message.(*ProposalMessage); isProposal {
		position = Position{proposal.Manifest.Header.Context.Height, proposal.Round}
	} else if vote, isVote := message.(*VoteMessage); isVote && (vote.Vote.Type == types.Prevote || vote.Vote.Type == types.Precommit) {
		// A proposer is sent each prevote of the previous round again with its timeout, which says nothing about the network.
		if vote.Vote.Type == types.Precommit || vote.Vote.Round+1 != t.round.number || t.round.proposer != t.selfIndex {
			position = Position{vote.Vote.Height, vote.Vote.Round}
		}
	}
	validators, state := t.view.Validators, &t.lateness
	index, isValidator := validators.FindNodeKey(peer)
	if !isValidator || position.Height != t.view.GetHeight() || position.Round >= t.round.number || state.lateSenders.Contains(index) {
		return
	}
	if state.lateSenders == nil {
		state.lateSenders = types.NewBitmap(validators.GetCount())
	}
	state.lateSenders.Add(index)
	if state.latePower += validators.GetValidator(index).Power; 3*state.latePower > validators.GetTotalPower() {
		state.lateRoundCount, state.lastLateRound = state.lateRoundCount+1, t.round.number
		state.lateSenders, state.latePower = nil, 0
	}
}

// recordStreamedPart gives time to a proposer that is late but alive. Ending its round would discard the work on its slices.
func (t *roundTimer) recordStreamedPart() {
	if !t.isStreamed {
		t.isStreamed = true
		t.timelyUntil += t.getProposalTimeout() * streamingEighths / 8
	}
}

// allowRecovery gives the proposer the time to obtain the parent, and then its token. It counts from this node's entry into the height, so a false claim gains little.
func (t *roundTimer) allowRecovery() {
	stepTime := t.config.Timing.ProposalTimeout*timelyEighths/8 + t.roundTrip
	recoveredAt := t.height.enteredAt + lagDelay + recoveryStepCount*stepTime + t.loadDelay/2
	t.timelyUntil = max(t.timelyUntil, recoveredAt, t.pacer.getTrailingTokenTime(recoveredAt)+stepTime)
}

func (t *roundTimer) scheduleRoundTripCheck() {
	if t.roundTripCheckAt = never; t.roundTrip > minRoundTripDecrease {
		t.roundTripCheckAt = t.getNow() + roundTripCheckInterval
	}
}

// shortenRoundIfFaster restarts the round's timer if the network has become faster, and reports whether it has. It postpones nothing.
// See journal/bugs/stale-delay-stalls-chain.md.
func (t *roundTimer) shortenRoundIfFaster(now time.Duration) bool {
	if now < t.roundTripCheckAt {
		return false
	}
	defer t.scheduleRoundTripCheck()
	roundTrip := t.includeProposerRoundTrip(t.measureQuorumRoundTrip())
	if t.roundTrip-roundTrip <= minRoundTripDecrease {
		return false
	}
	t.roundTrip, t.isShortened = roundTrip, true
	t.timelyUntil = min(t.timelyUntil, t.computeTimelyUntil())
	return true
}
