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

// measureQuorumRoundTrip returns the shortest round trip within which a quorum lies, or else the longest of a live
// link. Faulty validators cannot raise it above an honest one's.
func (m *Machine) measureQuorumRoundTrip() (roundTrip time.Duration) {
	type link struct {
		roundTrip time.Duration
		power     types.Power
	}
	links := make([]link, 0, m.view.Validators.GetCount())
	for index, validator := range m.view.Validators.GetValidators() {
		if index == m.selfIndex {
			links = append(links, link{power: validator.Power})
		} else if measured, isLive := m.config.GetRoundTrip(validator.NodeKey); isLive {
			links = append(links, link{measured, validator.Power})
		}
	}
	slices.SortFunc(links, func(left, right link) int { return cmp.Compare(left.roundTrip, right.roundTrip) })
	var power types.Power
	for _, next := range links {
		if roundTrip, power = next.roundTrip, power+next.power; m.view.Validators.IsQuorum(power) {
			break
		}
	}
	return roundTrip
}

// isFilteredRound reports whether the round's proposer is neither absent nor demoted, and can be demoted for it. In
// later rounds the timeouts grow, and any proposal earns the decision timeout, so that a slow network still decides.
func (m *Machine) isFilteredRound() bool { return m.round.number < schedule.FirstUnfilteredRound }

// stopwatch sums the periods in which it runs.
type stopwatch struct {
	isRunning          bool
	startedAt, elapsed time.Duration
}

func (s *stopwatch) setRunning(now time.Duration, isRunning bool) {
	if s.isRunning {
		s.elapsed += now - s.startedAt
	}
	s.isRunning, s.startedAt = isRunning, now
}

// HandleChecking reports that this node has started or stopped checking slices.
func (m *Machine) HandleChecking(isChecking bool) {
	m.checkTime.setRunning(m.getNow(), isChecking)
}

// getCheckExtension returns the time that this node has spent on slices in this round. A faulty proposer chooses that time, so it has a
// bound. While a check runs, the result is that bound.
func (m *Machine) getCheckExtension() time.Duration {
	limit := m.config.Timing.DecisionTimeout / 2
	if m.checkTime.isRunning {
		return limit
	}
	return min(m.checkTime.elapsed, limit)
}

// scaleForRound returns the value of a round-0 timeout in round.
func (m *Machine) scaleForRound(base time.Duration, round types.Round) time.Duration {
	fastRounds := min(round, fastGrowthRounds+m.height.lateRoundCount)
	return base + base/2*time.Duration(fastRounds) + base/512*time.Duration(round-fastRounds)
}

// recordLateMessage lets the timeouts grow fast for one more round once validators with over a third of the power have sent a
// proposal or a vote for a round which this node has left. They add up across rounds, because a proposal has one sender.
func (m *Machine) recordLateMessage(peer transport.PeerID, message Message) {
	if m.round.number <= max(fastGrowthRounds, m.height.lastLateRound) {
		return
	}
	var position Position
	if proposal, isProposal := message.(*ProposalMessage); isProposal {
		position = Position{proposal.Manifest.Header.Context.Height, proposal.Round}
	} else if vote, isVote := message.(*VoteMessage); isVote && (vote.Vote.Type == types.Prevote || vote.Vote.Type == types.Precommit) {
		position = Position{vote.Vote.Height, vote.Vote.Round}
	}
	validators, height := m.view.Validators, &m.height
	index, isValidator := validators.FindNodeKey(peer)
	if !isValidator || position.Height != m.view.GetHeight() || position.Round >= m.round.number || height.lateSenders.Contains(index) {
		return
	}
	if height.lateSenders == nil {
		height.lateSenders = types.NewBitmap(validators.GetCount())
	}
	height.lateSenders.Add(index)
	if height.latePower += validators.GetValidator(index).Power; 3*height.latePower > validators.GetTotalPower() {
		height.lateRoundCount, height.lastLateRound = height.lateRoundCount+1, m.round.number
		height.lateSenders, height.latePower = nil, 0
	}
}

// getProposalTimeout returns Timing.ProposalTimeout for the current round.
func (m *Machine) getProposalTimeout() time.Duration {
	return m.scaleForRound(m.config.Timing.ProposalTimeout, max(m.round.number+1, schedule.FirstUnfilteredRound)-schedule.FirstUnfilteredRound)
}

func (m *Machine) getLockWait() time.Duration {
	if m.round.number == 0 {
		return 0
	}
	return m.scaleForRound(m.config.Timing.LockWait, 2*(m.round.number-1)) + m.round.roundTrip
}

// startRoundTimers leaves the proposer its waits for locks and for a polka's block.
func (m *Machine) startRoundTimers() {
	if m.round.number > 0 { // Links may have come up or become slower during the height.
		m.height.quorumRoundTrip = m.measureQuorumRoundTrip()
	}
	m.round.roundTrip = m.includeProposerRoundTrip(m.height.quorumRoundTrip)
	m.round.timelyUntil = m.computeTimelyUntil()
	m.checkTime.startedAt, m.checkTime.elapsed = m.getNow(), 0
	m.scheduleRoundTripCheck()
	m.startProbing()
}

// includeProposerRoundTrip returns the round trip on which the round's timers are based.
func (m *Machine) includeProposerRoundTrip(quorumRoundTrip time.Duration) time.Duration {
	proposerRoundTrip, _ := m.config.GetRoundTrip(m.getPeer(m.round.proposer))
	return max(quorumRoundTrip, min(proposerRoundTrip, maxProposerRoundTrip))
}

// computeTimelyUntil returns roundState.timelyUntil for a round that starts now.
func (m *Machine) computeTimelyUntil() time.Duration {
	return max(m.getNow(), m.dueAt+m.dueTolerance) + m.getProposalTimeout()*timelyEighths/8 + 3*m.getLockWait() + m.getNetworkDelay()
}

func (m *Machine) scheduleRoundTripCheck() {
	if m.round.roundTripCheckAt = never; m.round.roundTrip > minRoundTripDecrease {
		m.round.roundTripCheckAt = m.getNow() + roundTripCheckInterval
	}
}

// shortenRoundIfFaster restarts the round's timers if the network has become faster. It postpones none.
// See journal/stale-delay-stalls-chain.md.
func (m *Machine) shortenRoundIfFaster(now time.Duration) {
	round := &m.round
	if now < round.roundTripCheckAt {
		return
	}
	defer m.scheduleRoundTripCheck()
	roundTrip := m.includeProposerRoundTrip(m.measureQuorumRoundTrip())
	if round.roundTrip-roundTrip <= minRoundTripDecrease {
		return
	}
	round.roundTrip, round.isShortened = roundTrip, true
	round.timelyUntil = min(round.timelyUntil, m.computeTimelyUntil())
	if state := round.proposing; state != nil {
		state.locksDeadline, state.blockDeadline = min(state.locksDeadline, now+m.getLockWait()), min(state.blockDeadline, now+3*m.getLockWait())
	}
	for _, own := range m.getPendingVotes() {
		own.retryAt = min(own.retryAt, now+m.config.Timing.RetryDelay+m.getNetworkDelay())
	}
}

// getTimelyDeadline adds the time to pull the missing batches, and TCP's slow start for those that are arriving.
// A faulty entry node can show them to the
// proposer's site alone, which must not cost the proposer its round.
func (m *Machine) getTimelyDeadline() time.Duration {
	if m.round.proposal == nil {
		return m.round.timelyUntil + m.getCheckExtension()
	}
	return m.round.timelyUntil + m.getCheckExtension() + min(pullRoundTrips*m.round.roundTrip+transport.GetSlowStartTime(m.config.GetLateBytes(), m.round.roundTrip), maxPullRoundTrips*m.round.roundTrip)
}

// getNetworkDelay returns what distance and load add to one step of a round.
func (m *Machine) getNetworkDelay() time.Duration { return m.round.roundTrip + m.loadDelay/2 }

// HandleStreamedPart reports a part from the proposer of position. Ending a round whose proposer is
// late but alive would discard the work on its slices.
func (m *Machine) HandleStreamedPart(position Position) {
	if position != m.GetPosition() || m.round.proposal != nil {
		return
	}
	if !m.round.isStreamed {
		m.round.isStreamed = true
		m.round.timelyUntil += m.getProposalTimeout() * streamingEighths / 8
	}
	m.recordProbeAnswer(m.getPeer(m.round.proposer))
	m.scheduleProbe()
}

// hasProposedBlock reports whether this node has the round's proposal, and its parts or a certificate that others have them.
func (m *Machine) hasProposedBlock() bool {
	proposal := m.round.proposal
	if proposal == nil {
		return false
	}
	block := m.findCandidate(m.round.payloadHash)
	return proposal.Polka != nil || (block != nil && (block.check != nil || block.certificate != nil || m.config.IsBlockReceived(block.payloadHash)))
}

// hasProposerLeft reports whether the proposer has stopped, restarted or given up its round. Parts that were in flight
// still have the time of a proposal.
func (m *Machine) hasProposerLeft() bool {
	proposer, timeouts := m.round.proposer, m.height.tallies[tallyKey{types.Timeout, m.round.number}]
	return !m.isRunning(proposer) || m.round.abstainers.Contains(proposer) || (timeouts != nil && timeouts.voters.Contains(proposer))
}

// getRoundDeadline returns when this node times out.
func (m *Machine) getRoundDeadline() time.Duration {
	round := &m.round
	proposalDeadline := m.getTimelyDeadline() + m.getProposalTimeout()*(8-timelyEighths)/8 + m.getNetworkDelay() + m.loadDelay/2
	decisionDeadline := round.proposedAt + m.scaleForRound(m.config.Timing.DecisionTimeout, round.number) + 4*round.roundTrip + m.loadDelay + m.getCheckExtension()
	switch {
	case round.proposal == nil:
		return min(proposalDeadline, m.getProbeDeadline())
	case (m.isFilteredRound() || m.hasProposerLeft()) && !m.hasProposedBlock():
		return proposalDeadline
	case m.isFilteredRound() && round.ownVotes[types.Prevote] != nil && m.findPolka(round.number) == nil && m.height.commit == nil:
		// A proposer whose firms abstain needs only a few refusals to waste its turn without a quorum's complaint. The
		// deadline leaves a timely prevote one retry, and a late one a step.
		return max(proposalDeadline, round.prevotedAt+m.getNetworkDelay()+m.loadDelay/2) + m.config.Timing.RetryDelay/2
	default:
		return decisionDeadline
	}
}
