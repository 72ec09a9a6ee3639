package consensus

import (
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// timeoutRule decides when this node gives up a round.
type timeoutRule struct {
	*environment
	guard      *signingGuard
	timer      *roundTimer
	candidates *candidateSet
	liveness   *livenessTracker
	votes      *voteCollector
	prober     *prober

	// abstainers is nil until a validator has said that it cannot vote in this round.
	abstainers types.Bitmap
}

func (t *timeoutRule) startRound() { t.abstainers = nil }

// tryTimeout implements rule 6. An early timeout is always safe, so the timer is not awaited in a
// fenced round, after a refused proposal, if the proposer has stopped or abstains, or if no
// quorum is left.
func (t *timeoutRule) tryTimeout() bool {
	if !t.votes.canTimeOut() || (t.getNow() < t.getRoundDeadline() && t.guard.canVote() && !t.hasProposerFailed() && t.isQuorumLeft()) {
		return false
	}
	t.votes.castVote(types.Statement{Type: types.Timeout, Height: t.view.GetHeight(), Round: t.round.number})
	return true
}

func (t *timeoutRule) hasProposerFailed() bool {
	// While batches still arrive, a congested network gets this block sooner than the next round's.
	if t.round.isProposalRefused || (t.round.hasQuorumComplained && !t.isRoundCertified() && t.config.GetLateBytes() == 0) {
		return true
	}
	if proposal := t.round.proposal; proposal != nil {
		check := t.candidates.findCandidate(t.round.payloadHash).check
		// The prevote rule has run first, so a block in hand without a prevote was refused, unless the prevote is delayed.
		return check != nil && !t.votes.hasVoted(types.Prevote) && !t.round.isPrevoteDelayed
	}
	// A validator that is a quorum by itself awaits the timer. If it is convicted, it never proposes, and
	// would otherwise pass through rounds without end while no proposer is reachable.
	return t.hasProposerLeft() && t.timer.mayProposerLeave() && !t.view.Validators.IsQuorum(t.view.Validators.GetValidator(t.selfIndex).Power)
}

func (t *timeoutRule) handleAbstention(peer transport.PeerID, position Position) {
	if index, isValidator := t.view.Validators.FindNodeKey(peer); isValidator && position == t.GetPosition() {
		if t.abstainers == nil {
			t.abstainers = types.NewBitmap(t.view.Validators.GetCount())
		}
		t.abstainers.Add(index)
	}
}

// isQuorumLeft reports whether the running validators that have neither timed out nor abstained are
// still a quorum.
func (t *timeoutRule) isQuorumLeft() bool {
	timedOut := t.votes.getTimedOut()
	if timedOut == nil && t.abstainers == nil {
		return true
	}
	var power types.Power
	for index := range t.view.Validators.GetCount() {
		if !timedOut.Contains(index) && !t.abstainers.Contains(index) && t.liveness.isRunning(index) {
			power += t.view.Validators.GetValidator(index).Power
		}
	}
	return t.view.Validators.IsQuorum(power)
}

// hasProposerLeft reports whether the proposer has stopped, restarted or given up its round. Parts that were in flight
// still have the time of a proposal.
func (t *timeoutRule) hasProposerLeft() bool {
	proposer := t.round.proposer
	return !t.liveness.isRunning(proposer) || t.abstainers.Contains(proposer) || t.votes.getTimedOut().Contains(proposer)
}

// getRoundDeadline returns when this node times out.
func (t *timeoutRule) getRoundDeadline() time.Duration {
	round, timer := &t.round, t.timer
	proposalDeadline := timer.getTimelyDeadline() + timer.getProposalTimeout()*(8-timelyEighths)/8 + timer.getNetworkDelay() + timer.loadDelay/2
	decisionDeadline := timer.proposedAt + scaleForRound(t.config.Timing.DecisionTimeout, round.number) + 4*timer.roundTrip + timer.loadDelay
	switch {
	case round.proposal == nil:
		return min(proposalDeadline, t.prober.getProbeDeadline())
	case (timer.hasShortTimers() || t.hasProposerLeft()) && !t.candidates.hasProposedBlock():
		return proposalDeadline
	case timer.hasShortTimers() && t.votes.hasVoted(types.Prevote) && !t.isRoundCertified():
		// A proposer whose firms abstain needs only a few missing prevotes to waste its turn without a quorum's complaint.
		// The last prevotes are those of withdrawn refusals, unless a majority objects.
		lastPrevoteAt := timer.prevotedAt
		if !round.isObjectionUpheld && round.withdrawAt == 0 {
			lastPrevoteAt = timer.getWithdrawalTime(lastPrevoteAt)
		}
		return max(proposalDeadline, lastPrevoteAt+timer.getNetworkDelay()+timer.loadDelay/2+t.config.Timing.RetryDelay/2)
	default:
		return decisionDeadline
	}
}
