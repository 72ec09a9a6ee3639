package consensus

import (
	"maps"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// A probe is a PositionRequest, and any message is its answer. A round ends early if its proposer is linked but
// has left a probe unanswered. See journal/failure-tail.md.

const (
	// lookaheadPeriod is how long after a lost round or a slow decision all coming proposers are probed. Failures come together, and
	// participation data takes about this long to show them.
	lookaheadPeriod = 2 * time.Second
	// A decision is slow if it takes half as long again as each of the two before it, and minSlowdown longer.
	minSlowdown = 100 * time.Millisecond
	// lookaheadRounds is the number of later rounds whose proposers are probed, and lateLookaheadRounds that number if none of them is filtered.
	lookaheadRounds, lateLookaheadRounds = 4, 8
	// maxProbeAge is the age at which an unanswered probe is forgotten, because it or its answer may have been dropped.
	maxProbeAge = 3 * time.Second
	// After a parent with steadySliceCount slices, a pause in the stream is probably a failure and not a pause in the traffic.
	steadySliceCount = 6
)

// proposerProbe schedules the probes of one round.
type proposerProbe struct {
	// sendAt is never while no probe is due.
	sendAt time.Duration
	// isSent says that the pause in the proposer's stream has had its probe.
	isSent         bool
	isLookaheadDue bool
}

// pendingProbe is the time of the first and of the last probe since a peer's last message.
type pendingProbe struct{ firstSentAt, lastSentAt time.Duration }

// prober finds the proposers that are linked but silent.
type prober struct {
	*environment
	guard        *signingGuard
	timer        *roundTimer
	reachability *reachabilityTracker
	votes        *voteCollector

	pending        map[transport.PeerID]pendingProbe
	lookaheadUntil time.Duration
	// decisionTimes holds the times from the proposal to the commit of the last two heights.
	decisionTimes [2]time.Duration
	// parentSliceCount is that of the parent's proposal. This height's proposer probably streams about as many.
	parentSliceCount int
	probe            proposerProbe
	silence          silenceState
}

func (p *prober) recordParent() {
	p.silence = newSilenceState()
	if p.parentSliceCount = 0; p.round.proposal == nil {
		return
	}
	p.parentSliceCount = len(p.round.proposal.Manifest.SliceHashes)
	// Silent relays, collectors and voters slow a decision at once, whereas participation data shows them two heights later at best.
	now := p.getNow()
	decisionTime, usualTime := now-p.round.proposedAt, slices.Max(p.decisionTimes[:])
	if decisionTime > usualTime+max(usualTime/2, minSlowdown) {
		p.lookaheadUntil = now + lookaheadPeriod
	}
	p.decisionTimes = [...]time.Duration{decisionTime, p.decisionTimes[0]}
}

// startProbing follows the entry into a round.
func (p *prober) startProbing() {
	now := p.getNow()
	p.probe = proposerProbe{}
	maps.DeleteFunc(p.pending, func(_ transport.PeerID, probe pendingProbe) bool { return now-probe.lastSentAt > maxProbeAge })
	if p.round.number > 0 && p.guard.canVote() {
		p.lookaheadUntil = now + lookaheadPeriod
	}
	if p.scheduleProbe(); len(p.listSuspectedProposers()) > 0 {
		p.probe.sendAt, p.probe.isLookaheadDue = now, true
	}
}

// scheduleProbe restarts the wait for the proposer's next part. There is no probe after an empty parent, where
// no part is expected, nor for sparse traffic when the block is nearly due: the answers would delay the proposal.
func (p *prober) scheduleProbe() {
	probe, gap := &p.probe, p.config.Timing.ProposalTimeout/2
	probe.sendAt, probe.isSent = p.getNow()+gap+p.timer.loadDelay, false
	if !p.timer.isStreamed {
		probe.sendAt += p.timer.roundTrip / 2
	}
	isNearlyDue := probe.sendAt+gap > p.timer.dueAt+2*p.timer.roundTrip
	if p.parentSliceCount == 0 || p.round.proposer == p.selfIndex || (isNearlyDue && p.parentSliceCount < steadySliceCount) {
		probe.sendAt = never
	}
}

func (p *prober) sendProbeIfDue(now time.Duration) {
	probe := &p.probe
	if now < probe.sendAt {
		return
	}
	if probe.sendAt = never; !p.guard.isActive() || (p.round.proposal != nil && !probe.isLookaheadDue) {
		return
	}
	_, isPending := p.pending[p.getPeer(p.round.proposer)]
	switch {
	case probe.isLookaheadDue:
		probe.isLookaheadDue = false
		p.probeValidators(p.listSuspectedProposers())
		p.scheduleProbe()
	case !probe.isSent && p.timer.isStreamed && p.parentSliceCount >= steadySliceCount:
		p.probeValidators(p.listComingProposers())
	case !probe.isSent:
		p.probeValidators([]int{p.round.proposer})
		// An answer is overdue by then.
		probe.isSent, probe.sendAt = true, now+p.timer.getNetworkDelay()+p.config.Timing.ProposalTimeout/8
	case isPending:
		p.probeValidators(p.listComingProposers())
	}
}

// listComingProposers returns the proposers of this round, the next ones, and the first of the next height. Probing them
// together lets the waits for several stopped proposers overlap.
func (p *prober) listComingProposers() (indexes []int) {
	lastRound := p.round.number + lookaheadRounds
	if p.round.number+1 >= schedule.FirstUnfilteredRound {
		lastRound = p.round.number + lateLookaheadRounds
	}
	for round := p.round.number; round <= lastRound; round++ {
		indexes = append(indexes, p.view.GetProposer(round))
	}
	for round := range types.Round(schedule.FirstUnfilteredRound) {
		indexes = append(indexes, p.view.PredictNextProposer(round))
	}
	slices.Sort(indexes)
	return slices.Compact(indexes)
}

// listSuspectedProposers returns the coming proposers that participation data lacks, or all of them in the lookaheadPeriod.
func (p *prober) listSuspectedProposers() []int {
	if p.getNow() < p.lookaheadUntil {
		return p.listComingProposers()
	}
	// An absent validator is drawn only in an unfiltered round, and would be probed for as long as it is absent.
	return slices.DeleteFunc(p.listComingProposers(), func(index int) bool { return !p.reachability.isSuspected(index) || !p.view.IsAvailable(index) })
}

func (p *prober) probeValidators(indexes []int) {
	if p.isGrouped() {
		if !p.isCommitteeMember(p.selfIndex) {
			return
		}
		p.silence.reportAt = min(p.silence.reportAt, p.getNow()+p.getReportDelay(p.round.proposer))
	}
	for _, index := range indexes {
		p.sendProbe(index)
	}
}

func (p *prober) sendProbe(index int) {
	if index != p.selfIndex && p.isReachable(index) {
		p.recordProbe(p.getPeer(index))
		p.sendToPeer(p.getPeer(index), &PositionRequest{Nonce: p.config.Nonce})
	}
}

// recordProbe starts the wait for any message of peer, unless it has started.
func (p *prober) recordProbe(peer transport.PeerID) {
	probe, isPending := p.pending[peer]
	if probe.lastSentAt = p.getNow(); !isPending {
		probe.firstSentAt = probe.lastSentAt
	}
	p.pending[peer] = probe
}

// getProbeDeadline returns when the proposer's silence ends the round. The timeout grows with the round, so that a slow network still decides.
func (p *prober) getProbeDeadline() time.Duration {
	probe, isPending := p.pending[p.getPeer(p.round.proposer)]
	if !isPending || p.round.proposal != nil {
		return never
	}
	timeout := p.timer.getProposalTimeout()
	deadline := probe.firstSentAt + max(timeout, p.timer.roundTrip+timeout/2) + p.timer.loadDelay/2
	if p.timer.isSaturated() {
		deadline += p.timer.getCheckExtension()
	}
	return deadline
}

// getLateProbeDeadline is getProbeDeadline if the proposer has fallen silent in its own round, and too late for the
// next one to be on time. Otherwise it is never.
func (p *prober) getLateProbeDeadline() time.Duration {
	deadline := p.getProbeDeadline()
	if p.pending[p.getPeer(p.round.proposer)].firstSentAt <= p.round.enteredAt || deadline <= p.timer.getLeaveDeadline() {
		return never
	}
	return deadline
}

// forgetProbes follows any message of peer, and a change of its link, which may have lost them.
func (p *prober) forgetProbes(peer transport.PeerID) { delete(p.pending, peer) }
