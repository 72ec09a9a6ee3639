package consensus

import (
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// timeoutRule decides when this node signs the timeout of a round.
type timeoutRule struct {
	*environment
	candidates   *candidateSet
	guard        *signingGuard
	timer        *roundTimer
	reachability *reachabilityTracker
	lag          *lagRecovery
	votes        *voteCollector
	prober       *prober
	complaints   *complaintCollector

	// noQuorumTimeoutCount is the number of rounds of the height in which this node has timed out only because no quorum was left.
	noQuorumTimeoutCount int
	// lastLinkAt is when the latest link came up.
	lastLinkAt time.Duration
}

// The links of a restarted set are still forming while they are at most maxLinkGap apart, for up to maxMeshWait after the fence.
const maxLinkGap, maxMeshWait = 250 * time.Millisecond, time.Second

// getMeshDeadline returns until when this node keeps the round of its fence open, or 0. A validator that completes its fence in a later
// round cannot vote with the earlier ones, and a bare quorum must wait for its slowest member. See journal/restart-time.md.
func (r *timeoutRule) getMeshDeadline() time.Duration {
	if r.getPosition() != r.guard.fence {
		return 0
	}
	var unlinkedPower types.Power
	for index, validator := range r.view.Validators.GetValidators() {
		if !r.isReachable(index) {
			unlinkedPower += validator.Power
		}
	}
	// That is half of what a quorum may lack.
	if 6*unlinkedPower <= r.view.Validators.GetTotalPower() {
		return 0
	}
	return min(r.lastLinkAt+maxLinkGap, r.guard.fenceSetAt+maxMeshWait)
}

// At the stop for types.Protocol4, two releases can refuse each other's blocks for days. Each round takes memory and syncs, so
// those from firstPacedStopRound on last at least minStopRoundTime.
const firstPacedStopRound, minStopRoundTime = 16, time.Second

// getMinRoundEnd returns the time before which this node does not time out, or 0.
func (r *timeoutRule) getMinRoundEnd() time.Duration {
	if !r.view.IsProtocol4Due || r.round.number < firstPacedStopRound {
		return 0
	}
	return r.round.enteredAt + minStopRoundTime
}

// getTimeoutDeadline returns when tryTimeout is next due.
func (r *timeoutRule) getTimeoutDeadline() time.Duration {
	if !r.votes.canTimeOut() {
		return never
	}
	if deadline := r.getMinRoundEnd(); r.getNow() < deadline {
		return deadline
	}
	if deadline := r.getMeshDeadline(); deadline > 0 {
		return deadline
	}
	return min(r.getRoundDeadline(), r.getNoQuorumDeadline())
}

// tryTimeout implements rule 6. An early timeout is always safe, so the timer is not awaited in a
// fenced round, after a refused proposal, if the proposer has stopped or abstains, or if no
// quorum is left.
func (r *timeoutRule) tryTimeout() bool {
	if !r.votes.canTimeOut() || r.getNow() < r.getMeshDeadline() || r.getNow() < r.getMinRoundEnd() {
		return false
	}
	if r.getNow() < r.getRoundDeadline() && r.guard.canVote() && !r.hasProposerFailed() {
		if r.getNow() < r.getNoQuorumDeadline() {
			return false
		}
		r.noQuorumTimeoutCount++
	}
	// See proposerRole.canExpectLocks.
	if prevote := r.votes.ownVotes[types.Prevote]; prevote != nil && !r.isGrouped() {
		r.sendToPeer(r.getPeer(r.view.GetProposer(r.round.number+1)), &VoteMessage{Vote: prevote.vote})
	}
	r.votes.castVote(types.Statement{Type: types.Timeout, Height: r.view.GetHeight(), Round: r.round.number})
	return true
}

// getRoundDeadline returns when this node times out.
func (r *timeoutRule) getRoundDeadline() time.Duration {
	round := &r.round
	proposalDeadline := r.timer.getTimelyDeadline() + r.timer.getProposalTimeout()*(8-timelyEighths)/8 + r.timer.getNetworkDelay() + r.timer.loadDelay/2
	decisionDeadline := round.proposedAt + r.timer.scaleForRound(r.config.Timing.DecisionTimeout, round.number) + 4*r.timer.roundTrip + r.timer.loadDelay + r.timer.getCheckExtension()
	switch {
	case round.proposal == nil:
		return min(proposalDeadline, r.prober.getProbeDeadline())
	case (r.isFilteredRound() || r.hasProposerLeft()) && !r.candidates.hasProposedBlock():
		return proposalDeadline
	case (r.isFilteredRound() || r.isRoundOfLateFence()) && r.votes.hasVoted(types.Prevote) && r.findPolka(round.number) == nil && r.height.commit == nil:
		// A proposer whose firms abstain needs only a few refusals to waste its turn without a quorum's complaint. The
		// deadline leaves a timely prevote one retry, and a late one a step.
		return max(proposalDeadline, round.prevotedAt+r.timer.getNetworkDelay()+max(r.timer.loadDelay/2, r.timer.getCheckExtension())) + r.config.Timing.RetryDelay/2
	default:
		return decisionDeadline
	}
}

// isRoundOfLateFence reports whether the round may lack validators that restarted with this node, but got their fences two rounds later.
// Without them, faulty validators that withhold their votes can leave no quorum.
func (r *timeoutRule) isRoundOfLateFence() bool {
	fence := r.guard.fence
	return r.view.GetHeight() == fence.Height && r.round.number <= fence.Round+3 && r.votes.getTimedOut() != nil
}

// getNoQuorumDeadline returns when this node follows the timeouts of others, or never. Those may only have finished a large block
// sooner, and their votes still count. So it first ends its own check, and leaves the slower validators as much time again.
func (r *timeoutRule) getNoQuorumDeadline() time.Duration {
	switch {
	case r.isQuorumLeft():
		return never
	case r.votes.hasVoted(types.Prevote):
		return r.round.prevotedAt + r.timer.getCheckExtension()
	case r.timer.checkTime.isRunning && r.candidates.hasProposedBlock():
		return never
	default:
		return 0
	}
}

func (r *timeoutRule) hasProposerFailed() bool {
	if r.round.isProposalRefused {
		return true
	}
	if proposal := r.round.proposal; proposal != nil {
		check := r.candidates.findCandidate(r.round.payloadHash).check
		// The prevote rule has run first, so a block in hand without a prevote was refused, unless the prevote is delayed.
		return check != nil && !r.votes.hasVoted(types.Prevote) && !r.round.isPrevoteDelayed
	}
	// A proposer that leaves later has wasted its turn, so the round runs until the complaints.
	if r.isFilteredRound() && r.getNow() > r.timer.getLeaveDeadline() && !r.complaints.isJudged {
		return false
	}
	// A validator that is a quorum by itself awaits the timer. If it is convicted, it never proposes, and
	// would otherwise pass through rounds without end while no proposer is reachable.
	return r.hasProposerLeft() && !r.view.Validators.IsQuorum(r.view.Validators.GetValidator(r.selfIndex).Power)
}

// hasProposerLeft reports whether the proposer has stopped, restarted, fallen behind or given up its round. Parts that were in flight
// still have the time of a proposal.
func (r *timeoutRule) hasProposerLeft() bool {
	proposer := r.round.proposer
	return !r.reachability.isRunning(proposer) || (r.isFilteredRound() && r.reachability.isLagging(proposer)) ||
		r.round.abstainers.Contains(proposer) || r.votes.getTimedOut().Contains(proposer)
}

func (r *timeoutRule) handleAbstention(peer transport.PeerID, position Position) {
	if position.Compare(r.getPosition()) > 0 {
		r.lag.deferMessage(peer, position, &AbstentionMessage{Position: position})
	} else if index, isValidator := r.view.Validators.FindNodeKey(peer); isValidator && position == r.getPosition() {
		r.round.addAbstainer(r.view.Validators, index)
	}
}

func (s *roundState) addAbstainer(validators *types.ValidatorSet, index int) {
	if s.abstainers == nil {
		s.abstainers = types.NewBitmap(validators.GetCount())
	}
	s.abstainers.Add(index)
}

func (r *timeoutRule) resetTimeoutCount() { r.noQuorumTimeoutCount = 0 }

// isQuorumLeft reports whether the running validators that have neither timed out nor abstained are
// still a quorum. After maxNoQuorumTimeouts, every validator counts as running, unless abstentions alone leave no quorum:
// a restart causes those, and a cut link does not.
func (r *timeoutRule) isQuorumLeft() bool {
	timedOut := r.votes.getTimedOut()
	if timedOut == nil && r.round.abstainers == nil {
		return true
	}
	if r.round.abstainers != nil && !r.isQuorumWithout(nil, false) {
		return false
	}
	return r.isQuorumWithout(timedOut, r.noQuorumTimeoutCount >= maxNoQuorumTimeouts)
}

// isQuorumWithout reports whether a quorum runs apart from excluded and the round's abstainers.
func (r *timeoutRule) isQuorumWithout(excluded types.Bitmap, countsUnlinked bool) bool {
	var power types.Power
	for index := range r.view.Validators.GetCount() {
		if !excluded.Contains(index) && !r.round.abstainers.Contains(index) && (countsUnlinked || r.reachability.isRunning(index)) {
			power += r.view.Validators.GetValidator(index).Power
		}
	}
	return r.view.Validators.IsQuorum(power)
}
