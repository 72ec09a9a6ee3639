package consensus

import (
	"maps"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// A probe is a PositionRequest, and any message is its answer. One of the first rounds ends early if its proposer is linked
// but has left a probe unanswered. See journal/critical-path.md and journal/probing-ahead.md.

const (
	// lookaheadHeights is the number of heights, from one with a lost round, at which all coming proposers are probed.
	// Failures come together, and participation data shows them only two heights later.
	lookaheadHeights = 2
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

// prober tells a proposer that has stopped from one that is slow.
type prober struct {
	*environment
	guard    *signingGuard
	timer    *roundTimer
	votes    *voteCollector
	liveness *livenessTracker

	pending        map[transport.PeerID]pendingProbe
	lookaheadUntil types.Height
	roundProbe     proposerProbe
}

// startRound follows that of the roundTimer.
func (p *prober) startRound() {
	p.roundProbe = proposerProbe{}
	now := p.getNow()
	maps.DeleteFunc(p.pending, func(_ transport.PeerID, probe pendingProbe) bool { return now-probe.lastSentAt > maxProbeAge })
	if p.round.number > 0 && p.guard.canVote() {
		p.lookaheadUntil = p.view.GetHeight() + lookaheadHeights
	}
	if p.scheduleProbe(); p.round.number < firstLenientRound && len(p.listSuspectedProposers()) > 0 {
		p.roundProbe.sendAt, p.roundProbe.isLookaheadDue = now, true
	}
}

// listSuspectedProposers returns the proposers that may have failed: the current and the next ones after a lost round,
// and all of this and the next height that the latest participation data lacks.
func (p *prober) listSuspectedProposers() (indexes []int) {
	for round := range types.Round(firstLenientRound) {
		indexes = append(indexes, p.view.GetProposer(max(round, p.round.number)), p.view.PredictNextProposer(round))
	}
	if indexes = slices.DeleteFunc(indexes, p.liveness.isParticipating); p.view.GetHeight() < p.lookaheadUntil {
		indexes = slices.Concat(indexes, p.listNextProposers(), []int{p.round.proposer})
	}
	slices.Sort(indexes)
	return slices.Compact(indexes)
}

// scheduleProbe restarts the wait for the proposer's next part. There is no probe after an empty parent, where
// no part is expected, nor after the due time, when the round's own deadline is about as near.
func (p *prober) scheduleProbe() {
	probe := &p.roundProbe
	probe.sendAt = p.getNow() + p.config.Timing.ProposalTimeout/2
	if !p.timer.hasParentSlices || probe.isSent || p.round.proposer == p.selfIndex || probe.sendAt > p.timer.dueAt+p.timer.roundTrip {
		probe.sendAt = never
	}
}

func (p *prober) sendProbeIfDue(now time.Duration) {
	probe := &p.roundProbe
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
		p.probeValidators(p.listSuspectedProposers())
		p.scheduleProbe()
	case !probe.isSent:
		p.probeValidator(p.round.proposer)
		// An answer is overdue by then.
		probe.isSent, probe.sendAt = true, now+p.timer.getNetworkDelay()+p.config.Timing.ProposalTimeout/8
	case isPending:
		p.probeValidators(p.listNextProposers()) // The waits for several stopped proposers then overlap.
	}
}

func (p *prober) listNextProposers() []int {
	return []int{p.view.GetProposer(p.round.number + 1), p.view.GetProposer(p.round.number + 2), p.view.PredictNextProposer(0), p.view.PredictNextProposer(1)}
}

func (p *prober) probeValidators(indexes []int) {
	for _, index := range indexes {
		p.probeValidator(index)
	}
}

func (p *prober) probeValidator(index int) {
	// The probes of a large set would overload the proposer.
	if index == p.selfIndex || !p.isReachable(index) || p.isGrouped() {
		return
	}
	peer, now := p.getPeer(index), p.getNow()
	probe, isPending := p.pending[peer]
	if !isPending {
		probe.firstSentAt = now
	}
	probe.lastSentAt = now
	p.pending[peer] = probe
	p.sendToPeer(peer, &PositionRequest{Nonce: p.config.Nonce})
}

// getProbeDeadline returns when the proposer's silence ends the round.
func (p *prober) getProbeDeadline() time.Duration {
	probe, isPending := p.pending[p.getPeer(p.round.proposer)]
	if !isPending || p.round.number >= firstLenientRound {
		return never
	}
	deadline := probe.firstSentAt + p.config.Timing.ProposalTimeout + p.timer.getNetworkDelay()
	if p.timer.isOverloaded() {
		deadline += p.timer.loadDelay
	}
	return deadline
}

func (p *prober) recordProbeAnswer(peer transport.PeerID) { delete(p.pending, peer) }
