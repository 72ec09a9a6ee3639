package consensus

import (
	"maps"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
)

// A probe is a PositionRequest, and any message is its answer. A round ends early if its proposer is linked but
// has left a probe unanswered. See journal/critical-path.md and journal/probing-ahead.md.

const (
	// lookaheadPeriod is how long after a lost round the coming proposers are probed. Failures come together, and the
	// chain takes about this long to record who is absent.
	lookaheadPeriod = 30 * time.Second
	// lookaheadRounds is the number of later rounds whose proposers are probed, and lateLookaheadRounds that number if none of them is filtered.
	lookaheadRounds, lateLookaheadRounds = 2, 8
	// maxProbeAge is the age at which an unanswered probe is forgotten, because a new link may have lost it.
	maxProbeAge = 3 * time.Second
)

// proposerProbe schedules the probes of one round.
type proposerProbe struct {
	// sendAt is never while no probe is due.
	sendAt time.Duration
	// isSent limits a round to one probe for missing parts.
	isSent         bool
	isLookaheadDue bool
}

// pendingProbe is the time of the first and of the last probe since a peer's last message.
type pendingProbe struct{ firstSentAt, lastSentAt time.Duration }

// prober finds the proposers that are linked but silent.
type prober struct {
	*environment
	guard *signingGuard
	timer *roundTimer
	votes *voteCollector

	pending        map[transport.PeerID]pendingProbe
	lookaheadUntil time.Duration
	// hasParentSlices says that the parent's proposal had slices, so this height's proposer probably streams some too.
	hasParentSlices bool
	probe           proposerProbe
}

func (p *prober) recordParent() {
	p.hasParentSlices = p.round.proposal != nil && len(p.round.proposal.Manifest.SliceHashes) > 0
}

// startProbing follows the entry into a round.
func (p *prober) startProbing() {
	now := p.getNow()
	p.probe = proposerProbe{}
	maps.DeleteFunc(p.pending, func(_ transport.PeerID, probe pendingProbe) bool { return now-probe.lastSentAt > maxProbeAge })
	if p.round.number > 0 && p.guard.canVote() {
		p.lookaheadUntil = now + lookaheadPeriod
	}
	if p.scheduleProbe(); now < p.lookaheadUntil {
		p.probe.sendAt, p.probe.isLookaheadDue = now, true
	}
}

// scheduleProbe restarts the wait for the proposer's next part. There is no probe after an empty parent, where
// no part is expected, nor so late that the round's own deadline is about as near: the answers would delay the proposal.
func (p *prober) scheduleProbe() {
	probe, gap := &p.probe, p.config.Timing.ProposalTimeout/2
	probe.sendAt = p.getNow() + gap + p.timer.loadDelay
	if !p.hasParentSlices || probe.isSent || p.round.proposer == p.selfIndex || probe.sendAt+gap > p.timer.dueAt+2*p.timer.roundTrip {
		probe.sendAt = never
	}
}

func (p *prober) sendProbeIfDue(now time.Duration) {
	probe := &p.probe
	if now < probe.sendAt {
		return
	}
	if probe.sendAt = never; !p.votes.canTimeOut() || p.round.proposal != nil {
		return
	}
	_, isPending := p.pending[p.getPeer(p.round.proposer)]
	switch {
	case probe.isLookaheadDue:
		probe.isLookaheadDue = false
		p.probeValidator(p.round.proposer)
		p.probeComingProposers()
		p.scheduleProbe()
	case !probe.isSent:
		p.probeValidator(p.round.proposer)
		// An answer is overdue by then.
		probe.isSent, probe.sendAt = true, now+p.timer.getNetworkDelay()+p.config.Timing.ProposalTimeout/8
	case isPending:
		p.probeComingProposers()
	}
}

// probeComingProposers lets the waits for several stopped proposers overlap.
func (p *prober) probeComingProposers() {
	lastRound := p.round.number + lookaheadRounds
	if p.round.number+1 >= schedule.FirstUnfilteredRound {
		lastRound = p.round.number + lateLookaheadRounds
	}
	for round := p.round.number + 1; round <= lastRound; round++ {
		p.probeValidator(p.view.GetProposer(round))
	}
	p.probeValidator(p.view.PredictNextProposer(0))
}

func (p *prober) probeValidator(index int) {
	if index == p.selfIndex || !p.isReachable(index) || p.isGrouped() {
		return
	}
	peer, now := p.getPeer(index), p.getNow()
	probe, isPending := p.pending[peer]
	if !isPending {
		probe.firstSentAt = now
	}
	if p.pending == nil {
		p.pending = map[transport.PeerID]pendingProbe{}
	}
	probe.lastSentAt = now
	p.pending[peer] = probe
	p.sendToPeer(peer, &PositionRequest{Nonce: p.config.Nonce})
}

// getProbeDeadline returns when the proposer's silence ends the round. The timeout grows with the round, so that a slow network still decides.
func (p *prober) getProbeDeadline() time.Duration {
	probe, isPending := p.pending[p.getPeer(p.round.proposer)]
	if !isPending {
		return never
	}
	return probe.firstSentAt + p.timer.getProposalTimeout() + p.timer.getNetworkDelay() + p.timer.getCheckExtension()
}

func (p *prober) recordProbeAnswer(peer transport.PeerID) { delete(p.pending, peer) }
