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
	// lookaheadRounds is the number of later rounds whose proposers are probed, and lateLookaheadRounds that number after the strict rounds.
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

// probeState outlives rounds and heights.
type probeState struct {
	pending        map[transport.PeerID]pendingProbe
	lookaheadUntil time.Duration
}

// startProbing follows the entry into a round.
func (m *Machine) startProbing() {
	now := m.getNow()
	maps.DeleteFunc(m.probes.pending, func(_ transport.PeerID, probe pendingProbe) bool { return now-probe.lastSentAt > maxProbeAge })
	if m.round.number > 0 && m.canVote() {
		m.probes.lookaheadUntil = now + lookaheadPeriod
	}
	if m.scheduleProbe(); now < m.probes.lookaheadUntil {
		m.round.probe.sendAt, m.round.probe.isLookaheadDue = now, true
	}
}

// scheduleProbe restarts the wait for the proposer's next part. There is no probe after an empty parent, where
// no part is expected, nor so late that the round's own deadline is about as near: the answers would delay the proposal.
func (m *Machine) scheduleProbe() {
	probe, gap := &m.round.probe, m.config.Timing.ProposalTimeout/2
	probe.sendAt = m.getNow() + gap + m.loadDelay
	if !m.hasParentSlices || probe.isSent || m.round.proposer == m.selfIndex || probe.sendAt+gap > m.dueAt+2*m.round.roundTrip {
		probe.sendAt = never
	}
}

func (m *Machine) sendProbeIfDue(now time.Duration) {
	probe := &m.round.probe
	if now < probe.sendAt {
		return
	}
	if probe.sendAt = never; !m.canTimeOut() || m.round.proposal != nil {
		return
	}
	_, isPending := m.probes.pending[m.getPeer(m.round.proposer)]
	switch {
	case probe.isLookaheadDue:
		probe.isLookaheadDue = false
		m.probeValidator(m.round.proposer)
		m.probeComingProposers()
		m.scheduleProbe()
	case !probe.isSent:
		m.probeValidator(m.round.proposer)
		// An answer is overdue by then.
		probe.isSent, probe.sendAt = true, now+m.getNetworkDelay()+m.config.Timing.ProposalTimeout/8
	case isPending:
		m.probeComingProposers()
	}
}

// probeComingProposers lets the waits for several stopped proposers overlap.
func (m *Machine) probeComingProposers() {
	lastRound := m.round.number + lookaheadRounds
	if m.round.number >= schedule.FirstUnfilteredRound {
		lastRound = m.round.number + lateLookaheadRounds
	}
	for round := m.round.number + 1; round <= lastRound; round++ {
		m.probeValidator(m.view.GetProposer(round))
	}
	m.probeValidator(m.view.PredictNextProposer(0))
}

func (m *Machine) probeValidator(index int) {
	if index == m.selfIndex || !m.isReachable(index) {
		return
	}
	peer, now := m.getPeer(index), m.getNow()
	probe, isPending := m.probes.pending[peer]
	if !isPending {
		probe.firstSentAt = now
	}
	if m.probes.pending == nil {
		m.probes.pending = map[transport.PeerID]pendingProbe{}
	}
	probe.lastSentAt = now
	m.probes.pending[peer] = probe
	m.sendToPeer(peer, &PositionRequest{Nonce: m.config.Nonce})
}

// getProbeDeadline returns when the proposer's silence ends the round. The timeout grows with the round, so that a slow network still decides.
func (m *Machine) getProbeDeadline() time.Duration {
	probe, isPending := m.probes.pending[m.getPeer(m.round.proposer)]
	if !isPending {
		return never
	}
	return probe.firstSentAt + m.getProposalTimeout() + m.getNetworkDelay() + m.getCheckExtension()
}

func (m *Machine) recordProbeAnswer(peer transport.PeerID) { delete(m.probes.pending, peer) }
