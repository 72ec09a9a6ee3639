package consensus

import (
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
)

// proposerProbe ends a round before its block is due if the proposer is linked but does not run. A proposer
// that stops streaming is sent one PositionRequest, and only if that gets no answer does the round time out.
// See journal/critical-path.md.
type proposerProbe struct {
	// sendAt and timeoutAt are never while they are not set.
	sendAt, timeoutAt time.Duration
	// isSent limits a round to one probe.
	isSent bool
}

// scheduleProbe restarts the wait for the proposer's next part. There is no probe after an empty parent, where
// no part is expected, nor near the due time, where the answers would delay the proposal.
func (m *Machine) scheduleProbe() {
	probe, gap := &m.round.probe, m.config.Timing.ProposalTimeout/2
	probe.sendAt, probe.timeoutAt = m.getNow()+gap+m.loadDelay, never
	if !m.hasParentSlices || probe.isSent || m.round.proposer == m.selfIndex || probe.sendAt+gap > m.dueAt {
		probe.sendAt = never
	}
}

func (m *Machine) sendProbeIfDue(now time.Duration) {
	probe := &m.round.probe
	if now < probe.sendAt {
		return
	}
	if probe.sendAt = never; m.canTimeOut() && m.round.proposal == nil {
		probe.isSent, probe.timeoutAt = true, now+m.config.Timing.ProposalTimeout+m.getNetworkDelay()
		m.sendToPeer(m.getPeer(m.round.proposer), &PositionRequest{Nonce: m.config.Nonce})
	}
}

// recordProbeAnswer accepts any message of the proposer as the answer to a pending probe.
func (m *Machine) recordProbeAnswer(peer transport.PeerID) {
	if peer == m.getPeer(m.round.proposer) {
		m.round.probe.timeoutAt = never
	}
}
